"""What a job has copied out of the share is not destroyed there until the copy has left."""
import os
import resource
import subprocess

import pytest
from harness import BIN, PYTHON, Job, eventually, local
from harness.stale import PAUSE, Stale, await_rest, proc_file, processes, supervisor_of

MAKE = "mkdir dir; echo small >dir/small; for n in 1 2 3; do head -c 300000 /dev/urandom >dir/$n; done"
SUMS = "md5sum dir/*"
DESTROYERS = {
    "tar": "tar --remove-files -cf - dir",
    "removal": "cat dir/* | cat; rm dir/1",
    "truncation": "cat dir/*; : >dir/1",
    "replacement": "cat dir/*; echo new >new; mv new dir/1",
    "rewrite of a small file": "cat dir/*; echo SMALL >dir/small",
    "rewrite beside a removal": "cat dir/*; echo small >dir/small; rm dir/1",
    "temporary copy": "cp dir/1 $TMPDIR; rm dir/1",
    "temporary copy through a pipe": "cat <dir/1 | cat >$TMPDIR/1; : >dir/1",
    "overwrite": "cat dir/*; echo new 1<>dir/1",
    "told by a file": "(cat dir/*; : >done) & until [ -e done ]; do sleep 0.01; done; rm dir/1",
}


def start(lab, script, output, before=":"):
    """Everything is cached, and nothing can be confirmed before the job has gone as far as it can."""
    office = lab.client("office")
    office.run(MAKE)
    sums = office.run(f"ls -la . dir >/dev/null; {SUMS}").output
    (lab.scratch / "script").write_text(f"echo ready >&3; read; {script}")
    job = lab.adopt(Job(f"{before}; exec {BIN}/ahead run bash {lab.scratch}/script 3>&1 {output}",
                        office.mount, stdin=subprocess.PIPE))
    assert job.read_line() == "ready\n", job.errors
    office.link("--cut"), job.tell(), await_rest(job)
    return office, job, sums


@pytest.mark.parametrize("how", DESTROYERS)
def test_nothing_is_destroyed_if_the_local_disk_refuses_the_copy(lab, how):
    office, job, sums = start(lab, DESTROYERS[how], f">{lab.scratch}/backup")
    resource.prlimit(supervisor_of(job), resource.RLIMIT_FSIZE, (1000, 1000))  # as a full disk would
    office.link("--heal")
    assert "File too large" in job.finish(status=125).errors
    assert lab.client("centre").plain(SUMS).output == sums


def test_nothing_is_destroyed_while_the_reader_has_not_taken_the_copy_or_once_it_has_gone(lab):
    fifo = lab.scratch / "fifo"
    os.mkfifo(fifo)
    with open(os.open(fifo, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        office, job, sums = start(lab, "cat dir/* && rm dir/1", f">{fifo}")
        office.link("--heal")
        eventually(lambda: reader.read(1))
        assert lab.client("centre").plain(SUMS).output == sums
    assert "reader has gone" in job.finish(status=125).errors
    assert office.plain(SUMS).output == sums


def test_a_tiny_new_file_is_not_replaced_after_it_was_printed_to_a_reader_that_had_gone(lab):
    script = "cp dir/small n; rm dir/small; echo other >x; cat n && mv x n"
    office, job, _ = start(lab, script, ">&4", before="exec 4> >(:); wait $!")
    office.link("--heal")
    assert "reader has gone" in job.finish(status=125).errors
    assert lab.client("centre").plain("cat dir/small n || true").output.startswith("small\n")


def test_a_new_file_that_has_the_bytes_of_a_removed_one_is_kept_too(lab):
    script = "cp dir/small a; rm dir/small; cp a b; rm a; cat b dir/1; rm b"
    office, job, _ = start(lab, script, f">{lab.scratch}/backup")
    resource.prlimit(supervisor_of(job), resource.RLIMIT_FSIZE, (1000, 1000))
    office.link("--heal")
    job.finish(status=125)
    assert "small\n" in lab.client("centre").plain("cat dir/small a b || true").output


@pytest.mark.parametrize("step", ["expr $(cat n) + 1 >new; mv new n; cat n", "echo $i >t; cat t; rm t"])
def test_a_script_does_not_wait_to_discard_the_small_files_that_it_has_printed(lab, step):
    stale = Stale(lab, f"{PAUSE}; echo 0 >n; for i in $(seq 30); do {step}; done")
    stale.office.link("--heal")
    assert stale.job.finish().output.split() == [str(n) for n in range(1, 31)]
    assert "saving a copy first" not in stale.job.stats["waits"]


def test_a_removal_does_not_wait_for_output_that_it_has_not_heard_of(lab):
    office = lab.client("office", "4ms")
    office.run(MAKE)
    assert office.plain(f"""{BIN}/ahead run sh -c 'exec 3<dir/1; (sleep 0.3; rm dir/1) & cat <&3; wait' |
        (while [ -e dir/1 ]; do sleep 0.05; done; wc -c)""", timeout=60).output == "300000\n"


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_an_archive_that_removes_its_files_is_whole(lab, chaos):
    office = lab.client("office", "5ms")
    sums = office.run(f"{MAKE}; for n in {{4..30}}; do seq ${{n}}000 >dir/$n; done; {SUMS}").output
    assert office.plain(f"""{BIN}/ahead run --chaos {chaos} -- tar --remove-files -cf - dir >{lab.scratch}/backup
        [ ! -e dir ]; cd {lab.scratch}; tar xf backup; {SUMS}""").output == sums


@pytest.mark.parametrize("steps, step", [
    (30, "echo $n; rm old$n"), (30, "echo $n; echo >new$n; read <new$n; rm new$n"), (4, "read <old$n; echo $n; rm old$n")],
    ids=["unread", "read since", "a few that may have been copied"])
def test_removals_after_output_do_not_hold_processes_up(lab, steps, step):
    office = lab.client("office")
    office.run("for n in {1..30}; do echo >old$n; done"), office.run("ls -l; cat old*")
    job = office.start(f"""echo ready; read; for n in {{1..{steps}}}; do {step}; done
        exec -a reached-the-end sleep 100""", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell()
    eventually(lambda: any("reached-the-end\0" in proc_file(pid, "cmdline") for pid in processes(job)))


@pytest.mark.parametrize("write, status", [("os.write(plain, b'x')", 0),
                                           ("os.write(os.open(path, os.O_WRONLY | os.O_SYNC), b'x')", 125),
                                           ("os.write(os.open(path, os.O_WRONLY | os.O_DSYNC), b'x')", 125),
                                           ("os.pwritev(plain, [b'x'], 0, os.RWF_SYNC)", 125),
                                           ("os.pwritev(plain, [b'x'], 0, os.RWF_DSYNC)", 125)],
                         ids=["plain", "O_SYNC", "O_DSYNC", "RWF_SYNC", "RWF_DSYNC"])
def test_what_follows_a_held_synchronous_write_is_not_shown_unless_it_is_synced(lab, write, status):
    """The supervisor's fsync always fails."""
    local("echo 'int fsync(int fd) { return -1; }' | cc -shared -fPIC -xc -o shim.so -; : >file", lab.scratch)
    stale = Stale(lab, f"""{PAUSE}; {PYTHON} -BISc "import os; path = '{lab.scratch}/file'; open('calm').read()
plain = os.open(path, os.O_WRONLY); os.write(plain, b'first'); {write}; print('synced')" """,
                  env={"LD_PRELOAD": str(lab.scratch / "shim.so")})
    stale.office.link("--heal")
    assert stale.job.finish(status).output == ("" if status else "synced\n")
