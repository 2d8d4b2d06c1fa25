"""Outsiders reach a job's $TMPDIR only through the daemon, so nothing waits until one does: see wire/local/temp_folder.h."""
import contextlib
import errno
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, Job, eventually, local
from harness.rigs import tmpdir as tmpdir_rig
from harness.rigs.outsider import is_at_gate, python
from harness.rigs.tmpdir import FLAG, await_unconfirmed_flag
from harness.stale import NEW, OLD, PAUSE, Stale, await_rest, supervisor_of

parent = tmpdir_rig.parent
LOOP = """import os
temp = os.environ["TMPDIR"]
def loop(rounds):
    for n in range(rounds):
        with open(f"{temp}/{n}", "w") as file: file.write("x"), file.flush(), os.utime("old", (n, n))
        os.unlink(f"{temp}/{n}")
"""


def start(client, parent, script, *flags):
    """The job has told its $TMPDIR, and goes on with the script once it is given a line."""
    job = client.start(f"echo $TMPDIR; read; {script}", *flags, stdin=subprocess.PIPE, env={"TMPDIR": str(parent)})
    return job, Path(job.read_line().strip())


def is_guarded(temp):
    return temp.parent.is_symlink()


def visit(lab, script):
    """Starts an outsider, and returns once it waits at the gate."""
    outsider = lab.adopt(Job(f"exec {script}", lab.scratch))
    eventually(lambda: is_at_gate(outsider.process.pid))
    return outsider


def test_a_loop_with_scratch_files_takes_no_turns(lab):
    client = lab.client("client", "20ms")
    client.run(": >old; ls -l")
    job = client.run(python(f'{LOOP}loop(2000); print(os.listdir(temp), os.stat("old").st_mtime)'))
    assert job.output == "[] 1999.0\n" and job.stats["barriers"] == 0


def test_a_silent_build_takes_no_turns_and_is_not_rolled_back(lab):
    client = lab.client("client", "20ms")
    client.run("for n in $(seq 40); do echo \"int f$n;\" >$n.c; done")
    for _ in range(2):
        job = client.run("make -sBj4 $(seq -f %g.o 40)")
        assert (job.stats["barriers"], job.stats["wrong_guesses"]) == (0, 0)
    assert client.plain("nm *.o | grep -c ' f[0-9]'").output == "40\n"


def test_the_job_sees_an_ordinary_folder_under_one_name(lab, parent):
    bind = python('import os, socket; socket.socket(socket.AF_UNIX).bind(os.environ["TMPDIR"] + "/s")')
    job = lab.client("client", "20ms").run(f""": >guess; cd $TMPDIR; mkdir d; echo x >d/file; ln -s $TMPDIR/d link
        exec 3<link/file; cp /bin/readlink .
        {{ /bin/pwd; realpath . link/; readlink /proc/self/cwd /proc/self/fd/3; ./readlink /proc/self/exe; }} |
            sed "s,^$TMPDIR,T,"; stat -c %F $TMPDIR; {bind}
        ls; [ -e $TMPDIR/../../door ] && echo guarded; rm -r *""", env={"TMPDIR": str(parent)})
    assert job.output.split() == "T T T/d T T/d/file T/readlink directory d link readlink s guarded".split()
    eventually(lambda: os.listdir(parent) == [])


def test_the_path_outlives_the_job_and_the_daemon(lab, parent):
    client = lab.client("client", "20ms")
    temp = Path(client.run(": >guess; echo kept >$TMPDIR/file; echo $TMPDIR", env={"TMPDIR": str(parent)}).output.strip())
    assert (temp / "file").read_text() == "kept\n"
    client.daemon("stop")
    assert os.listdir(temp) == ["file"]


@pytest.mark.parametrize("keep, name", [(":", "data"), ("mv data moved", "moved"), ("ln data linked; rm data", "linked")])
def test_an_outsider_who_has_seen_a_flag_on_the_share_waits_for_the_file_before_it(lab, parent, keep, name):
    client, other = lab.client("client"), lab.client("other")
    client.run("ls -l")
    job, temp = start(client, parent, f"(cd $TMPDIR; echo result >data; {keep}); : >{FLAG}; read")
    client.daemon("pause"), client.link("--cut-down"), job.tell(), await_rest(job)  # once it hears of the cut, it sends no more
    client.daemon("resume"), await_unconfirmed_flag(lab, client)
    assert os.listdir(other.mount) == [FLAG]
    outsider = visit(lab, f"grep -r . {temp}")
    client.link("--heal")
    assert outsider.finish().output == f"{temp}/{name}:result\n"
    job.tell(), job.finish()


def test_an_outsider_finds_nothing_that_came_of_a_wrong_guess(lab, parent):
    stale = Stale(lab, f"echo $TMPDIR >{lab.scratch}/name; {PAUSE}; read v <header; echo >$TMPDIR/$v",
                  env={"TMPDIR": str(parent)})
    outsider = visit(lab, f"ls {(lab.scratch / 'name').read_text().strip()}")
    stale.heal()
    assert OLD not in outsider.finish().output
    assert os.listdir((lab.scratch / "name").read_text().strip()) == [NEW]


def test_an_outsider_that_waits_can_be_killed(lab, parent):
    client = lab.client("client")
    job, temp = start(client, parent, ": >flag; read")
    client.link("--cut"), job.tell(), await_rest(job)
    outsider = visit(lab, f"ls {temp}")
    outsider.process.terminate(), outsider.finish(-signal.SIGTERM, timeout=30)
    client.link("--heal"), job.tell(), job.finish()


def test_after_an_outsider_has_come_a_flag_waits_for_the_file_before_it(lab, parent):
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    job, temp = start(client, parent, "read _ <old || :; echo result >$TMPDIR/data; : >done; read")
    assert os.listdir(temp) == [] and not is_guarded(temp)
    client.link("--cut-down"), job.tell(), await_rest(job)
    assert "done" not in os.listdir(other.mount) or (temp / "data").read_text() == "result\n"
    client.link("--heal"), job.tell(), job.finish()


@pytest.mark.parametrize("chaos", ["0", "30"])
def test_a_scratch_file_is_never_found_after_a_change_that_follows_its_removal(lab, parent, chaos):
    client, other = lab.client("client", "10ms"), lab.client("other")
    client.run("touch -d @0 old; ls -l")
    job, temp = start(client, parent, python(f"{LOOP}loop(200), input()"), "--chaos", chaos)
    reached = job.tell() or 0
    while reached < 199:
        assert job.process.poll() is None
        reached = (other.mount / "old").stat().st_mtime
        assert reached == 0 or all(int(name) >= reached for _ in range(200) for name in os.listdir(temp))
    job.tell(), job.finish()


# A plain cd would look at the times of /tmp, and so hold the flag back whenever another test changes that folder.
WORK = """mkdir -p $TMPDIR/d/e; mv x $TMPDIR/d/e; cd -P $TMPDIR; echo one >log; echo two >>log; ln log twin; ln -s d link
    mv d moved; mkfifo fifo; echo long >short; truncate -s 2 short; chmod 604 short; echo >gone; rm gone old
    touch -d @5 twin; cd -P - >/dev/null"""
SURVEY = "find . -mindepth 1 -printf '%p %M %n %l\\n' | sort; cat log short moved/e/x; stat -c %Y log"


@pytest.mark.known_bug("gate2")
def test_root_finds_no_flag_before_its_file_by_the_hidden_path(lab, parent):
    """P1."""
    client = lab.client("client")
    client.run("ls -l")
    job = client.start(f"echo $TMPDIR; read; : >guess; echo result >$TMPDIR/data; : >{FLAG}; read", stdin=subprocess.PIPE,
                       env={"TMPDIR": str(parent)})
    place = Path(job.read_line().strip()).parents[1]
    client.link("--cut-down"), job.tell(), await_unconfirmed_flag(lab, client)
    found = os.listdir(place / "hidden/tmp")
    client.link("--heal"), job.tell(), job.finish()
    assert found == ["data"]


def kill_after(lab, client, parent, victims, arrives):
    """Runs WORK and raises a flag that is never confirmed, and kills. Gives the job's $TMPDIR."""
    client.run("echo only copy >x; chmod 444 x; ls -l; cat x")
    job = client.start(f"echo >$TMPDIR/old; sync -f /; echo $TMPDIR; read; {WORK}; : >{FLAG}; read", stdin=subprocess.PIPE,
                       env={"TMPDIR": str(parent)})
    temp, supervisor = Path(job.read_line().strip()), supervisor_of(job)
    client.link("--cut-down") if arrives else client.daemon("pause")
    job.tell()
    if arrives:
        await_unconfirmed_flag(lab, client)
        assert os.listdir(lab.client("other").mount) == [FLAG]
    await_rest(job)
    if "daemon" in victims:
        client.daemon("kill"), client.remove_socket()
    if "front" in victims:
        os.kill(job.process.pid, signal.SIGKILL)
    if "supervisor" in victims:
        os.kill(supervisor, signal.SIGKILL)
    job.finish(None)
    return temp


@pytest.mark.parametrize("victims", ["supervisor", "front", "daemon"])
def test_a_killed_job_leaves_what_its_saved_changes_follow_from(lab, parent, victims):
    local(f"mkdir tmp2; export TMPDIR=$PWD/tmp2; echo >tmp2/old; echo only copy >x; chmod 444 x; {WORK}", lab.scratch)
    client = lab.client("client")
    temp = kill_after(lab, client, parent, victims, arrives=True)
    client.link("--heal")
    client.daemon("start") if victims == "daemon" else eventually(lambda: not is_guarded(temp))
    assert local(f"cd {temp}; {SURVEY}").output == local(SURVEY, lab.scratch / "tmp2").output


@pytest.mark.lab(leases=False)
def test_a_late_batch_that_is_sent_again_brings_no_changes_of_the_batch_behind_it(lab, parent):
    """The first batch is late, and then passes. The second, which moves the file back, has a wrong guess and never does."""
    client, centre = lab.client("client"), lab.client("centre")
    client.run("echo only copy >x; echo old >header; ls -l; cat x header")
    job = client.start(python(f"""import os, time
def move(source, target):
    data, copy = os.read(os.open(source, os.O_RDONLY), 99), os.open(target, os.O_WRONLY | os.O_CREAT)
    os.write(copy, data), os.close(copy), os.unlink(source)
print(temp := os.environ["TMPDIR"], flush=True), input()
move("x", temp + "/x"), os.mkdir("{FLAG}"), os.path.exists("{lab.scratch}/look"), time.sleep(0.4)
os.read(os.open("header", os.O_RDONLY), 9), move(temp + "/x", "back"), input()"""),
                       stdin=subprocess.PIPE, env={"TMPDIR": str(parent)})
    temp, supervisor = Path(job.read_line().strip()), supervisor_of(job)
    client.link("--cut")
    centre.plain("echo new >header")
    job.tell(), time.sleep(0.8)
    centre.plain(f"[ ! -e {FLAG} ]")
    client.link("--rtt", "2s"), client.link("--heal")
    eventually(lambda: lab.on_server_disk(FLAG))
    os.kill(supervisor, signal.SIGKILL)
    client.link("--rtt", "0ms"), job.finish(None)
    eventually(lambda: not temp.parent.exists() or not is_guarded(temp))
    assert "only copy" in local(f"cat {temp}/x {centre.mount}/back", status=None).output


def test_a_killed_job_leaves_nothing_of_batches_that_never_arrived(lab, parent):
    client = lab.client("client")
    temp = kill_after(lab, client, parent, "daemon", arrives=False)
    client.daemon("start")
    found = sorted(os.listdir(temp))
    assert (found, os.listdir(client.mount)) == (["old"], ["x"])


def test_a_killed_job_leaves_nothing_that_came_of_a_wrong_guess(lab, parent):
    stale = Stale(lab, f"echo $TMPDIR >{lab.scratch}/name; {PAUSE}; read v <header; echo >$TMPDIR/$v; : >flag; read",
                  env={"TMPDIR": str(parent)})
    os.kill(supervisor_of(stale.job), signal.SIGKILL), stale.job.finish(None), stale.office.link("--heal")
    eventually(lambda: os.listdir(parent) == [])
    assert "flag" not in os.listdir(stale.centre.mount)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_a_job_with_a_private_tmp_is_guarded_there(lab, parent):
    (lab.scratch / "script").write_text("for n in 1 2 3; do echo $n >$TMPDIR/n; cat $TMPDIR/n >n; done; echo $TMPDIR; read")
    job = lab.client("client", "20ms").start_plain(f"""unshare -m bash -ec 'mount -t tmpfs own $TMPDIR; mkfifo $TMPDIR/go
        {BIN}/ahead run -- bash {lab.scratch}/script <>$TMPDIR/go |
            {{ read temp; stat -c %F ${{temp%/*}}; cat $temp/n; echo >$TMPDIR/go; }}'""",
                                                   env={"TMPDIR": str(parent)})
    assert job.finish().output == "symbolic link\n3\n"


def test_an_outsider_who_waits_at_the_gate_is_told_that_the_daemon_has_stopped(lab, parent):
    client = lab.client("client")
    job, temp = start(client, parent, ":")
    os.kill(supervisor := supervisor_of(job), signal.SIGSTOP)
    outsider = visit(lab, f"ls {temp}")
    client.daemon("stop")
    outsider.finish(2), os.kill(supervisor, signal.SIGKILL)
    assert os.strerror(errno.ENOTCONN) in outsider.errors


def test_a_guarded_file_is_not_called_absent_while_the_daemon_is_down(lab, parent):
    client = lab.client("client")
    temp = kill_after(lab, client, parent, "daemon", arrives=True)
    local(f"fusermount3 -uzq {client.folder}/state/gate || :")
    try:  # If the last batch in doubt has no change there, the supervisor opens the folder itself.
        assert (temp / "log").read_text() == "one\ntwo\n"
    except OSError as refusal:
        assert refusal.errno == errno.ELOOP


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
@pytest.mark.parametrize("chaos", ["0", "20"])
def test_a_job_goes_on_when_its_redo_log_has_no_room(lab, parent, chaos):
    """Empty files take no blocks, but their names do in the log."""
    (lab.scratch / "script").write_text(f""": >guess; for half in a b; do
        (for n in $(seq 500); do : >$TMPDIR/$half-{"0" * 200}$n; done; echo $half >>log) & done
        wait; ls $TMPDIR | wc -l; sort log""")
    job = lab.client("client", "200ms").plain(f"""unshare -m bash -ec 'mount -t tmpfs -o size=100k own $TMPDIR
        {BIN}/ahead run --chaos {chaos} -- bash {lab.scratch}/script'""", env={"TMPDIR": str(parent)})
    assert job.output == "1000\na\nb\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs a mount namespace")
def test_so_does_a_process_that_is_too_large_for_checkpoints(lab, parent):
    (lab.scratch / "script").write_text(python("""import os
file, ballast = os.open("log", os.O_WRONLY | os.O_CREAT), b"x" * (600 << 20)
os.write(file, b"."), os.fsync(file), os.write(file, b".")
for n in range(1000):
    os.close(os.open(os.environ["TMPDIR"] + f"/{n:0200}", os.O_WRONLY | os.O_CREAT))
    if n % 500 == 499: os.write(file, b".")"""))
    client = lab.client("client", "200ms")
    client.plain(f"""unshare -m bash -ec 'mount -t tmpfs -o size=100k own $TMPDIR
        {BIN}/ahead run -- bash {lab.scratch}/script'""", env={"TMPDIR": str(parent)})
    assert client.plain("cat log").output == "...."


@pytest.mark.parametrize("ballast, first", [(600 << 20, "pass"), (0, 'os.pwrite(file, b"only copy".ljust(17), 0)')],
                         ids=["no checkpoint", "merged"])
def test_no_write_overtakes_a_copy_that_the_redo_log_had_no_room_for(lab, parent, ballast, first):
    client = lab.client("client")
    client.run("printf %-17s 'only copy' >x; ls -l; cat x")
    job = client.start("exec " + python(f"""import os
file, copy = os.open("x", os.O_RDWR), os.open(os.environ["TMPDIR"] + "/x", os.O_WRONLY | os.O_CREAT)
data, ballast = os.read(file, 99), b"x" * {ballast}
os.write(file, b" "), os.write(copy, b" "), os.fsync(file), print(os.environ["TMPDIR"], flush=True), os.read(0, 1)
os.write(file, b" ")
{first}
os.write(copy, data), os.pwrite(file, b"{FLAG}", 0), os.read(0, 1)"""), stdin=subprocess.PIPE, env={"TMPDIR": str(parent)})
    temp, supervisor = Path(job.read_line().strip()), supervisor_of(job)
    resource.prlimit(supervisor, resource.RLIMIT_FSIZE, (1000, 1000))
    client.link("--cut-down"), job.tell(), await_rest(job)
    patience = time.monotonic() + 2  # for what must not come
    eventually(lambda: lab.on_server_disk(FLAG) or time.monotonic() > patience)
    with contextlib.suppress(ProcessLookupError):  # it ends the job if the write cannot go back
        os.kill(supervisor, signal.SIGKILL)
    client.link("--heal"), job.finish(None)
    assert "only copy" in local(f"cat {temp}/x {lab.client('other').mount}/x", status=None).output


def test_a_killed_job_leaves_no_flag_without_a_replacement_that_follows_a_declared_folder(lab, parent):
    client, declared = lab.client("client"), lab.scratch / "declared"
    declared.mkdir(), client.run("ls -l")
    job = client.start(f"""echo old >$TMPDIR/result; echo >{declared}/first; sync -f /; echo $TMPDIR; read
        echo >{declared}/second; echo new >$TMPDIR/part; mv $TMPDIR/part $TMPDIR/result; : >{FLAG}; read""",
                       "--private", declared, stdin=subprocess.PIPE, env={"TMPDIR": str(parent)})
    temp = Path(job.read_line().strip())
    client.link("--cut-down"), job.tell(), await_rest(job)
    os.kill(supervisor_of(job), signal.SIGKILL), job.finish(None), client.link("--heal")
    assert (temp / "result").read_text() == "new\n" or FLAG not in os.listdir(client.mount)


@pytest.mark.parametrize("walk", ["rm -r $PARENT/*; mkdir -p $TMPDIR", python("""import os
here = os.open("/", os.O_PATH)
for name in os.environ["TMPDIR"].split("/")[1:]:
    here = os.open(name, os.O_PATH | os.O_NOFOLLOW | os.O_DIRECTORY, dir_fd=here)""")],
                         ids=["rm", "no links"])
def test_a_job_that_comes_to_its_folder_from_above_finds_an_ordinary_one(lab, parent, walk):
    job = lab.client("client", "20ms").run(f": >guess; {walk}; : >$TMPDIR/file; find $PARENT -type f; echo $TMPDIR/file",
                                           env={"TMPDIR": str(parent), "PARENT": str(parent)})
    found, wanted = job.output.split()
    assert found == wanted


def test_the_guard_of_a_long_job_does_not_look_unused_to_a_cleaner_of_tmp(lab, parent):
    job, temp = start(lab.client("client"), parent, ":")
    parts = [temp.parent.with_name(name) for name in ("door", "redo", "job")]
    for part in parts:
        os.utime(part, (5, 5), follow_symlinks=False)
    eventually(lambda: all(min(part.lstat().st_atime, part.lstat().st_mtime) > 5 for part in parts), 20)
    job.tell(), job.finish()
