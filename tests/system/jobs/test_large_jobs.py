"""Ordinary work at a large size."""
import re

import pytest
from harness import local
from harness.rigs.program import program
from harness.stale import Stale


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("flags", [pytest.param((), id="ahead"), pytest.param(("--wait",), id="control")])
def test_a_long_symlink_may_be_followed_by_a_long_path(lab, flags):
    """P53, P104: the share acts as a local disk, and with --wait the answers are the same.

    If a symlink's target and the rest of the path are over 4,095 bytes together, every call of a job gives ENAMETOOLONG. Linux,
    the mount and a job's local paths have no such limit. The job's walk joins the two in one Path (run/runtime/vfs/walk.cc)."""
    assert lab.client("me").run(program(lab, """
        import os
        name = "n" * 250 + "/"
        os.makedirs(name * 12), os.symlink(name * 12, "link"), os.chdir("link")
        os.makedirs(name * 8)
        with open(name * 8 + "file", "w") as file:
            file.write("found")
        os.chdir("../" * 12)
        print(open("link/" + name * 8 + "file").read())
        """), *flags).output == "found\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("header", [pytest.param("header", id="rolled_back"), pytest.param("calm", id="control")])
def test_a_new_process_does_not_get_the_id_of_a_living_thread(lab, header):
    """P1, P26: a thread keeps its id through a rollback, and Linux never gives one id to two living tasks. A recursive or
    error-checking mutex in shared memory knows its owner by that id. Nor is a pid ever above `pid_max`."""
    if int(open("/proc/sys/kernel/pid_max").read()) > 1 << 16:
        pytest.skip("pids take too long to wrap round")
    (lab.scratch / "ids.c").write_text(r"""
        #define _GNU_SOURCE
        #include <fcntl.h>
        #include <pthread.h>
        #include <stdio.h>
        #include <sys/wait.h>
        #include <time.h>
        #include <unistd.h>
        static char is_thread[1 << 16];
        static pthread_barrier_t started;
        static void* stay(void* none) { is_thread[gettid()] = 1; pthread_barrier_wait(&started); for (;;) pause(); }
        int main(int count, char** words) {
          pthread_t thread;
          char bytes[9];
          pthread_barrier_init(&started, 0, 101);
          for (int i = 0; i < 100; i++) pthread_create(&thread, 0, stay, 0);
          pthread_barrier_wait(&started);
          write(1, "ready\n", 6), read(0, bytes, 1);
          read(open(words[1], O_RDONLY), bytes, sizeof bytes), usleep(300000);
          int last = 0, wraps = 0;
          for (time_t end = time(0) + 90; wraps < 3 && time(0) < end;) {
            int child = fork();
            if (child == 0) _exit(0);
            waitpid(child, 0, 0);
            if (is_thread[child]) return printf("%d is a thread too\n", child), 0;
            wraps += child < last - 10000, last = child;
          }
        }""")
    local("cc -w -pthread -o ids ids.c", lab.scratch)
    stale = Stale(lab, f"exec {lab.scratch}/ids {header}")
    stale.office.link("--heal")
    job = stale.job.finish(None, timeout=110)
    assert (job.status, job.output) == (0, ""), job.errors


@pytest.mark.parametrize("depth", [pytest.param(3, id="long"), pytest.param(1, id="control")])
def test_a_job_starts_under_a_long_tmpdir(lab, depth):
    """P16: no job fails without a documented reason.

    With a $TMPDIR of over about 240 bytes every job ends at once with 125: "the client cannot use what the job has sent it".
    vet(GuardedFolder) in client/daemon/job_messages.cc holds the whole path to the limit for one name, and the supervisor does
    not know of that."""
    folder = lab.scratch.joinpath(*["t" * 100] * depth)
    folder.mkdir(parents=True)
    assert lab.client("me").run("echo ok >$TMPDIR/file; cat $TMPDIR/file", env={"TMPDIR": folder}).output == "ok\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("have_grown", [pytest.param(True, id="grown"), pytest.param(False, id="control")])
def test_appending_to_logs_that_have_grown_meanwhile_does_not_meet_e2big(lab, have_grown):
    """P69: the stock client never meets E2BIG.

    A process of 300 MB appends a line to each of 8,000 logs, which a colleague has made grow to 64 KB while this client was
    stopped. An append guesses no size, so the size in the cache says nothing of how many bytes the servers must hash."""
    me, colleague = lab.client("me", rtt="60ms"), lab.client("colleague")
    me.run("for i in $(seq 8000); do echo first >$i; done")
    me.daemon("stop")
    if have_grown:
        colleague.run(program(lab, """
            for i in range(1, 8001):
                with open(str(i), "ab") as log:
                    log.write(b"%7d\\n" % i * 8000)
            """, "grow.py"))
    me.daemon("start")
    job = me.run(program(lab, """
        import os
        memory = b"x" * (300 << 20)
        for i in range(1, 8001):
            log = os.open(str(i), os.O_WRONLY | os.O_APPEND)
            os.write(log, b"last\\n"), os.close(log)
        """), "--explain", timeout=45)
    assert "Argument list too long" not in job.errors


@pytest.mark.parametrize("pragma", ["pragma mmap_size = 100000000", "select 1"], ids=["mapped", "control"])
def test_explain_says_where_a_slow_jobs_time_went(lab, pragma):
    """P144, P37. With SQLite's mmap_size set, each page that a job writes takes a round trip, which is many times slower than
    the plain mount. The writes go through the mount once the mapping's lease is broken, and that time counts as a wait."""
    office = lab.client("office", "60ms")
    job = office.run(
        (
            f"sqlite3 db '{pragma}; pragma cache_size = 20; create table t(x); insert into t select randomblob(1000) from"
            " generate_series(1, 500)'"
        ),
        "--explain",
    )
    waited = sum(
        float(number) / (1000 if unit == "ms" else 1) for number, unit in re.findall(r"waited ([\d.]+) (m?s) for", job.errors)
    )
    assert job.seconds < 8 or waited > job.seconds / 2, job.errors
