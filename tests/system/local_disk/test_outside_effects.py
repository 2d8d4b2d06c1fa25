"""An effect on the outside is a guess: if it fails, the program gets the error from that very call, and no change to
the share that follows from it is made before it."""
import fcntl
import os
import re
import signal
import subprocess
import termios
from pathlib import Path

import pytest
from harness import BIN, PYTHON, Job, ahead, eventually, local
from harness.rigs.outside_effects import MAKE, SUMS, fail_local_writes, run_ahead_of_cut_link
from harness.stale import PAUSE, await_rest, proc_file, processes, run_ahead, supervisor_of

DESTROYERS = {
    "tar": "tar --remove-files -cf - dir/[123]",
    "mv": "mv dir/1 $SMALL",
    "removal": "cat dir/* | cat; rm dir/1",
    "truncation": "cat dir/*; : >dir/1",
    "replacement": "cat dir/*; echo new >new; mv new dir/1",
    "rewrite of a small file": "cat dir/*; echo SMALL >dir/small",
    "rewrite beside a removal": "cat dir/*; echo small >dir/small; rm dir/1",
    "temporary copy": "cp dir/1 $TMPDIR; rm dir/1",
    "temporary copy through a pipe": "cat <dir/1 | cat >$TMPDIR/1; : >dir/1",
    "overwrite": "cat dir/*; echo new 1<>dir/1",
    "told by a file": "(cat dir/* && : >done || : >failed) & until [ -e done ]; do [ ! -e failed ]; done; rm dir/1",
    "a new file with the bytes of a removed one": "cp dir/small a; cp a b; rm a; cat b dir/1; rm b dir/small",
}


@pytest.mark.parametrize("how", DESTROYERS)
def test_nothing_is_destroyed_if_the_local_disk_refuses_the_copy(lab, how):
    script = DESTROYERS[how].replace("]; done", "]; sleep 0.01; done")
    office, job, sums = run_ahead_of_cut_link(lab, script, ">$SMALL/backup", "export TMPDIR=$SMALL", "100k")
    office.link("--heal")
    job.finish(status=None)
    assert job.status in (1, 2) and ("No space left" in job.errors or "Wrote only" in job.errors), job.errors
    assert lab.client("centre").plain(SUMS).output == sums


def await_verdicts(client):
    """A look that came before a batch would make it late, and a stopped supervisor cannot send that again."""
    eventually(lambda: re.search(r"^open +0 batches", ahead(f"status {client.mount}", status=None).output, re.M))


def widen_output(job):
    """A writer is rolled back if it fills its pipe and the reader is slow to come, as the test may be."""
    fcntl.fcntl(job.process.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)


LOST_COPIES = {**{how: script for how, script in DESTROYERS.items() if how != "mv"},
            "tar of the folder": "tar --remove-files -cf - dir",
            "a name that is used again": "cat dir/*; rm dir/1; echo new >dir/1; mv dir/1 dir/2",
            "overwritten and then removed": "cat dir/*; echo new 1<>dir/1; echo more >>dir/1; rm -r dir"}


@pytest.mark.parametrize("how", LOST_COPIES)
def test_nothing_is_destroyed_if_the_disk_fails_a_copy_that_had_room(lab, how):
    script = LOST_COPIES[how].replace("]; done", "]; sleep 0.01; done")
    office, job, sums = run_ahead_of_cut_link(lab, script, ">$LOCAL/backup", "export TMPDIR=$LOCAL")
    fail_local_writes(job)
    office.link("--heal")
    assert "File too large" in job.finish(status=125).errors
    # A copy in $TMPDIR may have gone into the redo log before the fault came.
    copy = next(lab.scratch.glob("ahead-??????"), lab.scratch) / "job/tmp/1"
    changed = set(sums.splitlines()) - set(lab.client("centre").plain(SUMS, status=None).output.splitlines())
    assert not changed or changed == {local(f"md5sum <{copy}").output.strip().replace("-", "dir/1")}


def test_a_new_file_that_has_the_bytes_of_a_removed_one_is_not_destroyed_either(lab):
    script = "cp dir/small a; rm dir/small; cp a b; rm a; cat b dir/1; rm b"
    office, job, _ = run_ahead_of_cut_link(lab, script, ">$LOCAL/backup")
    fail_local_writes(job)
    office.link("--heal")
    job.finish(status=125)
    assert "small\n" in lab.client("centre").plain("cat dir/small a b || true").output


def test_files_are_not_gone_even_for_a_moment_if_their_copy_is_then_lost(lab):
    office, job, sums = run_ahead_of_cut_link(lab, "cat dir/1; : >dir/1; rm dir/2", ">$LOCAL/backup")
    centre, supervisor = lab.client("centre"), supervisor_of(job)
    fail_local_writes(job)
    os.kill(supervisor, signal.SIGSTOP)
    office.link("--heal")
    office.plain(": >behind")  # whatever the job has sent is saved by now
    assert centre.plain(SUMS).output == sums
    centre.plain("echo later >dir/1")
    os.kill(supervisor, signal.SIGCONT)
    job.finish(status=None)
    if job.status == 0:  # the colleague's write has sent it back, and cat has then written the copy by itself
        assert (lab.scratch / "backup").read_text() == "later\n"
    else:
        assert job.status == 125 and centre.plain("cat dir/1").output == "later\n" and centre.plain("md5sum dir/2").output in sums


def test_a_file_stays_if_only_a_part_of_its_temporary_copy_was_written(lab):
    office = lab.client("office")
    office.run(MAKE), office.run(f"ls -la . dir; {SUMS}")
    original = (office.mount / "dir/1").read_bytes()
    job = office.start("""head -c 1000 dir/1 >$TMPDIR/1; echo $TMPDIR; read
        [ -d dir ]; tail -c +1001 dir/1 >>$TMPDIR/1; rm dir/1""", stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    copy = Path(job.read_line().strip()) / "1"
    office.link("--cut"), job.tell(), await_rest(job)
    fail_local_writes(job)
    office.link("--heal")
    assert "File too large" in job.finish(status=125).errors
    kept = lab.client("centre").mount / "dir/1"
    assert copy.read_bytes() == original or kept.read_bytes() == original


def test_nothing_is_destroyed_if_the_disk_of_the_log_has_failed_beforehand(lab):
    """The first line gets room reserved for the log. The disk fails before the removal is sent."""
    office = lab.client("office")
    office.run(MAKE)
    sums = office.run(f"ls -la . dir >/dev/null; {SUMS}").output
    script = "echo first; sleep 0.5; echo ready >&3; read; cat dir/1; rm dir/1"
    job = lab.adopt(Job(f"exec {BIN}/ahead run bash -ec '{script}' 3>&1 >{lab.scratch}/backup", office.mount, stdin=subprocess.PIPE))
    assert job.read_line() == "ready\n", job.errors
    fail_local_writes(job)
    office.link("--cut"), job.tell(), await_rest(job), office.link("--heal")
    assert "File too large" in job.finish(status=125).errors
    assert lab.client("centre").plain(SUMS).output == sums


@pytest.mark.parametrize("how", [how for how in DESTROYERS if "temporary" in how])
def test_nothing_is_destroyed_if_the_temporary_disk_has_failed_beforehand(lab, how):
    """A supervisor that has given up its idle reserve cannot make another. The write is then a guess, and `cp` makes it again by itself."""
    office = lab.client("office")
    office.run(MAKE)
    sums = office.run(f"ls -la . dir >/dev/null; {SUMS}").output
    original = (office.mount / "dir/1").read_bytes()
    job = office.start(f"set -e; [ -d dir ]; echo first >$TMPDIR/first; echo $TMPDIR; read; [ -d dir ]; {DESTROYERS[how]}",
                       stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    copy = Path(job.read_line().strip()) / "1"
    fail_local_writes(job)
    office.link("--cut"), job.tell(), await_rest(job), office.link("--heal")
    if job.finish(status=None).status == 0:
        assert job.stats["processes_rolled_back"] > 0 and copy.read_bytes() == original
        return
    assert job.status == 125 and "File too large" in job.errors
    assert lab.client("centre").plain(SUMS).output == sums


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_a_job_that_prints_files_and_destroys_them_needs_no_local_disk(lab, chaos):
    office = lab.client("office")
    office.run("for n in {1..6} {a..h}; do seq ${n/[a-h]/1} 1000 >$n; done")
    expected = office.run("ls -l >/dev/null; cat [1-6] [a-h]").output
    # On a busy machine a batch ends between each cat and its rm. The builtins leave no such gap.
    job = office.start("""echo ready; read; for n in {1..6}; do cat $n; rm $n; done
        for n in {a..h}; do mapfile <$n; echo >>$n; printf %s "${MAPFILE[@]}"; : >$n; done; rm [a-h]""",
                       "--chaos", chaos, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    fail_local_writes(job), widen_output(job)
    job.tell()
    assert job.finish().output == expected and (chaos != "0" or job.stats["processes_rolled_back"] == 0)
    assert os.listdir(lab.client("centre").mount) == []


def test_deleting_the_cache_does_not_end_a_job_that_prints_and_overwrites(lab):
    """The process is too large to fork for a write, so its overwrites could not be rolled back."""
    office = lab.client("office", "20ms")
    office.run("echo old >file")
    job = office.start(f"""{PYTHON} -uc "import os; heap = b'x' * (200 << 20); file = os.open('file', os.O_WRONLY)
os.statvfs('.'), print('ready'), input()
for n in range(20): os.pwrite(file, b'new', 0), print(n)" """, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    local(f"find {office.folder} -xdev -name cache -prune -exec rm -r {{}} +")
    job.tell()
    assert job.finish().stats["processes_rolled_back"] == 0 and lab.client("centre").plain("cat file").output == "new\n"


def test_a_removal_beside_anothers_output_rolls_back_nobody(lab):
    """The two share a batch, and the one that removes a file has not heard of the other's output."""
    office = lab.client("office", "60ms")
    office.run("for n in {1..40}; do seq 500 >in$n; echo >old$n; done"), office.run("ls -l; cat in* old*")
    job = office.start("""echo ready; read; (for n in {1..40}; do printf %s "$(<in$n)"; done) &
        (for n in {1..40}; do : >old$n; : $(:); done) & wait""", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    fail_local_writes(job), widen_output(job)
    job.tell()
    assert job.finish().stats["processes_rolled_back"] == 0
    assert lab.client("centre").plain("cat old*").output == ""


@pytest.mark.parametrize("folder", ["$LOCAL", "$TMPDIR"])
def test_nothing_is_shown_after_a_held_write_that_a_failing_disk_loses(lab, folder):
    office, job, _ = run_ahead_of_cut_link(lab, f"seq 10000 >{folder}/file; : >done; echo saved", before="export TMPDIR=$LOCAL")
    fail_local_writes(job)
    office.link("--heal")
    if job.finish(status=None).status == 0 and folder == "$LOCAL":
        # The program made the writes itself, after it had waited for its file's times or the supervisor's test for room had failed.
        assert (lab.scratch / "file").read_text() == local("seq 10000").output
        return
    assert job.status == 125 and job.output == "" and "cannot write held output" in job.errors
    if "done" in os.listdir(lab.client("centre").mount):
        # The redo log had taken the bytes before the fault came.
        assert folder == "$TMPDIR" and (next(lab.scratch.glob("ahead-??????")) / "job/tmp/file").read_text() == local("seq 10000").output


@pytest.mark.parametrize("chaos", [0, 30])
def test_a_write_to_a_full_disk_fails_at_the_call_that_does_not_fit(lab, chaos):
    (lab.scratch / "fill.py").write_text("""
import os
os.mkdir("before")
file, count = os.open(os.environ["SMALL"] + "/file", os.O_WRONLY), 0
try:
    while count < 100:
        os.stat(f"dir/{count % 3 + 1}")
        assert os.write(file, bytes(4096)) == 4096
        count += 1
        if count % 10 == 0:
            open("progress", "a").write(f"{count} ")  # which waits for the earlier writes
        if count == 20:
            os.write(2, b"halted"), os.read(0, 1)
except OSError as error:
    print(error.strerror, count, os.fstat(file).st_size)""")
    office, job, _ = run_ahead_of_cut_link(lab, f"{PYTHON} $LOCAL/fill.py", before=": >$SMALL/file", small_disk="100k",
                                           flags=f"--chaos {chaos}")
    office.link("--heal")
    assert run_ahead(office, job).finish().output == "No space left on device 25 102400\n"
    assert job.stats["processes_rolled_back"] > 0
    assert office.plain("cat progress").output == "10 20 "


@pytest.mark.lab(leases=False)  # it counts rollbacks
def test_a_failed_effect_leaves_the_saved_work_of_others_alone(lab):
    """The bystander's appends are committed in the very batch whose effect fails. Making a file on that disk would wait."""
    office, job, _ = run_ahead_of_cut_link(lab, """
        (for n in {1..20}; do echo $n >>log; done; cat log >copy) &
        cat dir/1 1<>$SMALL/copy 2>/dev/null && echo ok >status || echo failed >status; wait; cat status copy log""",
                                           before=": >$SMALL/copy", small_disk="100k")
    office.link("--heal")
    assert job.finish().output.split() == ["failed", *[str(n) for n in range(1, 21)] * 2]
    assert job.stats["processes_rolled_back"] > 0


def test_a_log_on_a_disk_that_fills_up_has_its_room_reserved(lab):
    office, job, _ = run_ahead_of_cut_link(lab, "cat dir/1; : >done", ">$SMALL/log", small_disk="8m")
    small = Path(f"/proc/{job.process.pid}/root{lab.scratch}/small")
    with open(small / "log", "rb") as log:
        local(f"cat /dev/zero >{small}/filler", status=1)
        office.link("--heal")
        job.finish()
        assert log.read() == (office.mount / "dir/1").read_bytes()
    assert job.stats["processes_rolled_back"] == 0


def test_a_flag_on_the_share_is_not_saved_before_the_local_data_behind_it(lab):
    office, job, _ = run_ahead_of_cut_link(lab, "echo result >$LOCAL/data; : >done")
    centre, supervisor = lab.client("centre"), supervisor_of(job)
    os.kill(supervisor, signal.SIGSTOP)
    sent = office.wire_bytes()[0]
    office.link("--heal")
    eventually(lambda: office.wire_bytes()[0] > sent)
    office.plain("ls >/dev/null; : >behind")  # whatever the job has sent is saved by now
    assert "done" not in os.listdir(centre.mount) and not (lab.scratch / "data").exists()
    os.kill(supervisor, signal.SIGCONT)
    job.finish()
    assert "done" in os.listdir(centre.mount) and (lab.scratch / "data").read_text() == "result\n"


@pytest.mark.parametrize("holder", ["flock 9; echo 1 >$LOCAL/count; exec 9<&-",
                                    "flock 9; (echo 1 >$LOCAL/count; exec 9<&-; sleep 1) & sleep 0.2; exec 9<&-; wait"],
                         ids=["by the writer", "by another holder"])
def test_a_lock_on_the_share_is_not_released_before_the_local_write_that_it_protects(lab, holder):
    office, job, _ = run_ahead_of_cut_link(lab, f"exec 9<dir/1; {holder}; exec -a reached-the-end sleep 100", pauses_daemon=True)
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)))
    await_rest(job)
    os.kill(supervisor_of(job), signal.SIGSTOP)
    office.daemon("resume")
    await_verdicts(office)
    centre = lab.client("centre")
    eventually(lambda: centre.plain("flock -n dir/1 true", status=None).status == 1, seconds=20)
    waiter = centre.start_plain(f"flock dir/1 cat {lab.scratch}/count")
    os.kill(supervisor_of(job), signal.SIGCONT)
    assert waiter.finish().output == "1\n"


@pytest.mark.parametrize("take, free", [("mkdir $LOCAL/lock", "rmdir $LOCAL/lock"), ("ln -s x $LOCAL/lock", "rm $LOCAL/lock"),
                                        ("exec 9>>$LOCAL/script; flock 9", "exec 9>&-")], ids=["folder", "link", "flock"])
def test_a_file_of_the_share_is_read_under_the_local_lock_that_protects_it(lab, take, free):
    """Another holder comes and goes after the servers have answered, and before the supervisor has heard."""
    office, job, _ = run_ahead_of_cut_link(lab, f"{take}; n=$(<dir/small); echo $n second >dir/small; {free}")
    centre, supervisor, sent = lab.client("centre"), supervisor_of(job), office.wire_bytes()[0]
    os.kill(supervisor, signal.SIGSTOP)
    office.link("--heal")
    eventually(lambda: office.wire_bytes()[0] > sent)
    office.plain(": >behind")
    centre.plain(f"{take}; echo first >dir/small; {free}", env={"LOCAL": str(lab.scratch)})
    os.kill(supervisor, signal.SIGCONT)
    job.finish()
    assert centre.plain("cat dir/small").output == "first second\n"


def test_a_change_does_not_wait_for_effects_that_it_has_not_heard_of(lab):
    """The writer must not search the PATH. bash then asks for the times of its working folder, which puts the change after the effect."""
    office, job, _ = run_ahead_of_cut_link(lab, """(echo x >$LOCAL/data; /bin/sleep 100) &
        sleep 0.1; : >independent; exec -a reached-the-end sleep 100""", pauses_daemon=True)
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)))
    await_rest(job)
    os.kill(supervisor_of(job), signal.SIGSTOP)
    office.daemon("resume")
    await_verdicts(office)
    eventually((lab.client("centre").mount / "independent").exists)


def test_a_removal_does_not_wait_for_output_that_it_has_not_heard_of(lab):
    """The reader takes nothing until the file has gone."""
    office = lab.client("office", "4ms")
    office.run(MAKE)
    assert office.plain(f"""{BIN}/ahead run sh -c 'exec 3<dir/1; (sleep 0.3; rm dir/1) & cat <&3; wait' |
        (while [ -e dir/1 ]; do sleep 0.05; done; wc -c)""", timeout=60).output == "300000\n"


def test_a_writer_whose_reader_goes_is_told_within_a_pipeful(lab):
    fifo = lab.scratch / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        office, job, sums = run_ahead_of_cut_link(lab, "cat dir/1 && rm dir/1 || echo $? >status", f">{fifo}")
        office.link("--heal")
        eventually(lambda: reader.read(1))
        assert lab.client("centre").plain(SUMS).output == sums
    job.finish()
    assert office.plain(f"{SUMS}; cat status").output == f"{sums}{128 + signal.SIGPIPE}\n"


def test_a_tiny_write_to_a_reader_that_had_gone_fails(lab):
    script = "cp dir/small n; rm dir/small; echo other >x; cat n && mv x n"
    office, job, _ = run_ahead_of_cut_link(lab, script, ">&4", before="exec 4> >(:); wait $!")
    office.link("--heal")
    job.finish(status=128 + signal.SIGPIPE)
    assert lab.client("centre").plain("cat n").output == "small\n"


@pytest.mark.parametrize("flood", ["cat dir/[123]", "(cat dir/[123]; rm dir/1)", "(echo line; cat dir/1)"],
                         ids=["a guess", "before a removal", "in flight behind another writer"])
def test_a_full_output_stops_no_other(lab, flood):
    fifo = lab.scratch / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        script = f"{flood} & sleep 0.5; echo sign >&2; : >$LOCAL/sign; : >sign; wait"
        office, job, _ = run_ahead_of_cut_link(lab, script, f">{fifo}")
        expected = 900000
        if "line" in flood:  # an outsider takes the room that the line was counting on
            expected = int(local(f"dd if=/dev/zero of={fifo} bs=4k oflag=nonblock 2>&1 | awk -F+ '/out/ {{print $1}}'",
                                 status=1).output) * 4096 + len("line\n") + 300000
        office.link("--heal")
        centre = lab.client("centre")
        eventually(lambda: job.errors == "sign\n" and (lab.scratch / "sign").exists() and (centre.mount / "sign").exists())
        assert (centre.mount / "dir/1").exists() and job.process.poll() is None
        os.set_blocking(reader.fileno(), True)
        assert len(reader.readall()) == expected
    job.finish()


@pytest.mark.parametrize("step", [":", pytest.param("rm dir/2", marks=pytest.mark.known_bug("mend1"))], ids=["nothing else", "a removal"])
def test_a_full_output_does_not_stop_one_whose_news_of_it_was_undone(lab, step):
    """The shell reaps the writer and then `sleep`. It goes back with the writer, and reaps `sleep` again."""
    fifo = lab.scratch / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        office, job, _ = run_ahead_of_cut_link(lab, f"(echo line; cat dir/1) & sleep 0.5; {step}; : >sign; wait", f">{fifo}")
        eventually(lambda: not any("sleep\0" in proc_file(pid, "cmdline") for pid in processes(job)))
        await_rest(job)
        local(f"dd if=/dev/zero of={fifo} bs=4k oflag=nonblock", status=1)  # takes the room that the line was counting on
        office.link("--heal")
        eventually((lab.client("centre").mount / "sign").exists, 20)
        os.set_blocking(reader.fileno(), True)
        assert reader.readall().endswith(b"line\n" + (office.mount / "dir/1").read_bytes())
    job.finish()


@pytest.mark.parametrize("kind", ["SOCK_DGRAM", "SOCK_SEQPACKET", "SOCK_STREAM"])
def test_a_socket_that_must_not_block_takes_as_much_as_it_says(lab, kind):
    (lab.scratch / "fill.py").write_text(f"""
import socket
one, other = socket.socketpair(socket.AF_UNIX, socket.{kind})
one.setblocking(False), other.setblocking(False), one.shutdown(socket.SHUT_RD)
def until_blocked(move, count=0):
    try:
        while True:
            if count % 1000 == 0:
                open("guess", "w").close()
            count += move()
    except BlockingIOError:
        return count
print(until_blocked(lambda: one.send(b"x" if "{kind}" != "SOCK_STREAM" else bytes(500))) == until_blocked(lambda: len(other.recv(1 << 20))) > 0)""")
    assert lab.client("office", "4ms").run(f"{PYTHON} {lab.scratch}/fill.py", timeout=60).output == "True\n"


def test_poll_counts_held_output_against_the_room_in_a_pipe(lab):
    """Nobody reads, so a write that poll has wrongly allowed blocks for good."""
    (lab.scratch / "fill.py").write_text("""
import os, select, sys
count = 0
while os.stat("dir") and select.select([], [1], [], 0)[1]:
    count += os.write(1, bytes(4096))
print(count, file=sys.stderr)""")
    os.mkfifo(lab.scratch / "fifo")
    with open(os.open(lab.scratch / "fifo", os.O_RDONLY | os.O_NONBLOCK), "rb", 0):
        office, job, _ = run_ahead_of_cut_link(lab, f"{PYTHON} $LOCAL/fill.py", ">$LOCAL/fifo")
        office.link("--heal")
        assert job.finish(timeout=60).errors == "65536\n"


def test_a_small_held_write_is_not_split_when_the_pipe_fills(lab):
    """Another writer could otherwise get into the middle of it, which PIPE_BUF forbids."""
    fifo = lab.scratch / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        office, job, _ = run_ahead_of_cut_link(lab, "dd if=dir/1 bs=3000 count=5 status=none", f">{fifo}")
        local(f"dd if=/dev/zero of={fifo} bs=4k count=15")  # which leaves one page
        office.link("--heal")

        def arrived():
            return int.from_bytes(fcntl.ioctl(reader, termios.FIONREAD, bytes(4)), "little") - 15 * 4096
        assert eventually(arrived) == 3000
        os.set_blocking(reader.fileno(), True)
        assert reader.readall()[15 * 4096:] == (office.mount / "dir/1").read_bytes()[:15000]
    job.finish()


def test_files_whose_archive_was_never_written_outlive_the_job(lab):
    office, job, sums = run_ahead_of_cut_link(lab, "tar --remove-files -cf - dir", ">$LOCAL/backup")
    os.kill(supervisor_of(job), signal.SIGSTOP)
    office.link("--heal")
    office.plain(": >behind")  # whatever the job has sent is saved by now
    os.kill(supervisor_of(job), signal.SIGKILL)
    job.finish(status=125)
    assert (lab.scratch / "backup").stat().st_size == 0 and lab.client("centre").plain(SUMS).output == sums


@pytest.mark.parametrize("chaos", ["0", "30"])
@pytest.mark.parametrize("output", [">backup", "| cat >backup", "| (sleep 1; cat) >backup"])
def test_an_archive_that_removes_its_files_is_whole(lab, output, chaos):
    office = lab.client("office", "5ms")
    sums = office.run(f"{MAKE}; for n in {{4..30}}; do seq ${{n}}000 >dir/$n; done; {SUMS}").output
    assert office.plain(f"""{BIN}/ahead run --chaos {chaos} -- tar --remove-files -cf - dir {output.replace(">", f">{lab.scratch}/")}
        [ ! -e dir ]; cd {lab.scratch}; tar xf backup; {SUMS}""").output == sums


@pytest.mark.parametrize("redirection", ["", ">$LOCAL/log"], ids=["pipe", "file"])
@pytest.mark.parametrize("step", ["expr $(cat n) + 1 >new; mv new n; cat n", "echo $i >t; cat t; rm t", "echo $i; rm dir/$((i % 3 + 1)) || :",
                                  "echo $i >$TMPDIR/t; cat $TMPDIR/t >n; cat n"])
def test_a_few_turns_between_the_share_and_the_log_or_temporary_files_hold_up_no_process(lab, step, redirection):
    if redirection:  # cat asks for the size of its output, which only the kernel will know
        step = re.sub(r"; cat (\w)\b", r"; echo $(cat \1)", step)
    office, job, _ = run_ahead_of_cut_link(
        lab, f"echo 0 >n; for i in {{1..6}}; do {step}; done; exec -a reached-the-end sleep 100", redirection)
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)))


def test_a_compilers_temporary_files_cost_no_turns_and_no_rollback(lab):
    office = lab.client("office", "60ms")
    office.run("echo 'int f() { return 1; }' >f.c")
    stats = office.run("for n in {1..20}; do cc -c f.c -o $n.o; done").stats
    assert stats["processes_rolled_back"] == stats["barriers"] == 0
    assert office.run("for n in {21..40}; do cc -pipe -c f.c -o $n.o; done").stats["barriers"] == 0


@pytest.mark.parametrize("steps, step", [
    (6, "echo $n; rm old$n"), (6, "echo $n; echo >new$n; read <new$n; rm new$n"), (4, "read <old$n; echo $n; rm old$n")],
    ids=["unread", "read since", "a few that may have been copied"])
def test_removals_after_output_do_not_hold_processes_up(lab, steps, step):
    """Each step is a turn, and a job may have only kMaxBarriers of those waiting, so that Ctrl-C does not take long."""
    office = lab.client("office")
    office.run("for n in {1..30}; do echo >old$n; done"), office.run("ls -l; cat old*")
    job = office.start(f"""echo ready; read; for n in {{1..{steps}}}; do {step}; done
        exec -a reached-the-end sleep 100""", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell()
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)))


def test_removals_that_follow_no_output_hold_up_nothing(lab):
    office = lab.client("office")
    office.run("for n in {1..30}; do echo >old$n; done"), office.run("ls -l; cat old*")
    job = office.start(f"""{PAUSE}; for n in {{1..30}}; do read <old$n; rm old$n; done; echo removed
        exec -a reached-the-end sleep 100""", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell()
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)))


def test_many_writes_to_a_local_file_share_a_checkpoint(lab):
    office, job, _ = run_ahead_of_cut_link(lab, "dd if=dir/1 of=$LOCAL/copy bs=100 status=none")
    office.link("--heal")
    assert job.finish().stats["checkpoints"] < 100 and not any("local" in wait for wait in job.stats["waits"])
    assert (lab.scratch / "copy").read_bytes() == (office.mount / "dir/1").read_bytes()


def test_a_large_process_waits_once_rather_than_fork_for_each_local_name(lab):
    office, job, _ = run_ahead_of_cut_link(lab, f"""{PYTHON} -c "import os; heap = b'x' * (60 << 20); os.mkdir('guess')
for n in range(200): os.mkdir(f'$LOCAL/{{n}}.made')" """)
    office.link("--heal")
    assert job.finish().stats["checkpoints"] < 50 and len(list(lab.scratch.glob("*.made"))) == 200


@pytest.mark.parametrize("chaos", [0, 30])
def test_a_write_that_the_server_refuses_fails_at_its_call_and_the_script_cleans_up(lab, chaos):
    """The file is out of reach once its folder has been closed."""
    centre = lab.client("centre")
    office = lab.client("office", user="4321:4321")
    centre.plain("chmod 777 .; mkdir -m 777 dir; echo old >dir/file; chmod 666 dir/file")
    job = office.start("""exec 4>>dir/file; mkdir lock; trap 'rmdir lock' EXIT; echo ready; read
        echo new >&4 && : >written || echo handled""", "--chaos", str(chaos), stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    centre.plain("chmod 700 dir")
    job.tell()
    assert job.finish().output == "handled\n" and "echo: write error" in job.errors
    assert centre.plain("ls; cat dir/file").output == "dir\nold\n"


def test_a_colleagues_files_stay_if_their_copies_are_lost(lab):
    centre, office = lab.client("centre"), lab.client("office", user="4321:4321")
    centre.plain(f"chmod 777 .; {MAKE}; chmod 777 dir; chmod 666 dir/*")
    sums = office.run(f"ls -la . dir >/dev/null; {SUMS}").output
    job = office.start("echo $TMPDIR; read; [ -d dir ]; cp -r dir $TMPDIR; : >dir/2; rm -r dir", stdin=subprocess.PIPE,
                       env={"TMPDIR": str(lab.scratch)})
    temp = job.read_line().strip()
    office.link("--cut"), job.tell(), await_rest(job)
    fail_local_writes(job)
    office.link("--heal")
    assert "cannot write held output" in job.finish(status=125).errors
    assert sums in (local(f"cd {temp}; {SUMS}", status=None).output, centre.plain(SUMS, status=None).output)
