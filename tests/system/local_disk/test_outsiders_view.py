"""What outsiders, and the job itself, can tell about its local files."""
import contextlib
import ctypes
import fcntl
import os
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from harness import BIN, PYTHON, Job, eventually, local
from harness.rigs.outsider import Scene, python
from harness.rigs.process import check_against_local_disk
from harness.stale import NEW, OLD, PAUSE, Stale, proc_file, processes


class Watch:
    """inotify on a local folder."""
    MODIFY, CLOSE_WRITE, OPEN, CREATE = 0x2, 0x8, 0x20, 0x100

    def __init__(self, folder, events):
        libc = ctypes.CDLL(None)
        self.fd = libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        assert libc.inotify_add_watch(self.fd, bytes(folder), events) >= 0

    def names(self):
        found = []
        with contextlib.suppress(BlockingIOError):
            events = os.read(self.fd, 1 << 16)
            while events:
                end = 16 + struct.unpack_from("I", events, 12)[0]
                found.append(events[16:end].rstrip(b"\0").decode())
                events = events[end:]
        os.close(self.fd)
        return found


@pytest.mark.parametrize("use, outsider", [("echo won >>$TMPDIR/fifo", "cat fifo"), ("read -r _ <$TMPDIR/fifo", "echo request >fifo")],
                         ids=["writer", "reader"])
def test_a_fifo_is_not_opened_for_a_process_that_lost_the_lock(lab, use, outsider):
    """A job opens its FIFO only if it wins a lock file, and it loses. An outsider who waits at that FIFO must go on waiting."""
    scene = Scene(lab, f"""mkfifo $TMPDIR/fifo; echo ready $TMPDIR; read; read -r _ <old || :; set -C
        if : >$L/lock; then {use}; else echo lost; fi; read""")
    partner = lab.adopt(Job(f"cd {scene.ready.split()[1]}; {outsider}", lab.scratch))
    time.sleep(0.3)
    (scene.local / "lock").touch()
    scene.client.link("--heal")
    assert scene.job.read_line() == "lost\n"
    time.sleep(0.5)
    assert partner.process.poll() is None, f"`{outsider}` met a partner, and ended with status {partner.process.poll()}"


@pytest.mark.parametrize("mode", [">", ">>"], ids=["writing", "appending"])
@pytest.mark.parametrize("place", ["local", "share"])
def test_the_size_of_standard_output_includes_what_the_job_has_written(lab, place, mode):
    """Two programs in a row each print a heading if their standard output, a file, is empty."""
    client = lab.client("client", "200ms")
    log = (lab.scratch if place == "local" else client.mount) / "log"
    script = "ls >/dev/null; for row in 1 2; do perl -e \"print qq(heading\\n) unless -s STDOUT; print qq(row $row\\n)\"; done"

    def outcome(launcher):
        local(f"rm -f {log}; {launcher} bash -ec '{script}' {mode}{log}", client.mount)
        return log.read_text()

    assert outcome("") == "heading\nrow 1\nrow 2\n"
    assert outcome(f"{BIN}/ahead run --") == "heading\nrow 1\nrow 2\n"


@pytest.mark.parametrize("time_of", ["%z $L/file", "%y $L"], ids=["change time of a file", "time of a folder"])
def test_a_local_time_that_a_job_has_seen_stays(lab, time_of):
    """A job writes a local file and asks for its change time, or for its folder's time, twice. Nothing touches them in between."""
    scene = Scene(lab, f"{PAUSE}; read -r _ <old || :; echo x >$L/file; stat -c {time_of}; read; stat -c {time_of}")
    scene.job.tell()
    first, second = scene.heal().output.splitlines()
    assert first == second


@pytest.mark.parametrize("change", ["echo x >>$F", "chmod 600 $F", "mv $F $F.2; mv $F.2 $F", "ln $F $F.2", "rm $F; mkdir $F; : >$F/file"])
@pytest.mark.parametrize("place", ["$L", "$TMPDIR"])
def test_a_change_time_stays_until_the_next_change(lab, place, change):
    ask = f"{PYTHON} -c 'import os, sys; print(os.stat(sys.argv[1]).st_ctime_ns)' $F; stat -c %.9Z $F | tr -d ."
    scene = Scene(lab, f"F={place}/file; : >$F; {PAUSE}; read -r _ <old || :; {change}; {ask}; read; {ask}; sleep 0.02; touch $F; {ask}; rm -r $F*")
    scene.job.tell()
    times = scene.heal().output.split()
    assert times[:4] == [times[0]] * 4 and times[0] < times[4] == times[5]


@pytest.mark.parametrize("text", ["x", ""], ids=["written", "empty"])
def test_an_outsider_finds_the_change_time_that_a_writer_was_shown(lab, text):
    """`git checkout` asks its descriptor before it closes it."""
    program = f"import os; fd = os.open('$L/file', os.O_WRONLY | os.O_CREAT); os.write(fd, b'{text}') if '{text}' else 0; print(os.fstat(fd).st_ctime_ns)"
    scene = Scene(lab, f'{PAUSE}; read -r _ <old || :; {PYTHON} -c "{program}"')
    assert int(scene.heal().output) == (scene.local / "file").stat().st_ctime_ns


def test_git_finds_a_local_file_unchanged_that_it_has_just_added(lab):
    """The same with a real program, which records the change time in its index. It compares whole seconds, so the link is slow here."""
    client = lab.client("client")
    client.run(": >old; ls -l"), client.link("--rtt", "1200ms")
    for _ in range(3):
        # Git looks at each folder above its own, and goes back if one has changed, as a busy /tmp will have.
        with tempfile.TemporaryDirectory(dir="/var/tmp") as tree:
            local(f"git init -q {tree}; sleep 0.1")
            job = client.start(f"cd {tree}; {PAUSE}; read -r _ <$OLDPWD/old || :; echo x >file; git add file", stdin=subprocess.PIPE)
            job.read_line(), job.tell(), job.finish()
            assert local("git diff-files --name-only", tree).output == ""


@pytest.mark.skipif(os.geteuid() != 0, reason="bind mounts need root")
def test_a_job_cannot_write_through_a_mount_that_has_been_made_read_only(lab):
    """A bind mount of the share is remounted read-only while a job runs."""
    client = lab.client("client")
    local("mkdir alias; mkfifo there back", lab.scratch)
    env = {"L": str(lab.scratch), "SCRIPT": "cat $L/alias/file; echo >$L/there; read <$L/back; echo new >$L/alias/file; cat file"}

    def outcome(launcher):
        return local(f"""echo old >file; unshare -m sh -ec 'mount --bind . $L/alias
            {{ read x <$L/there; mount -o remount,bind,ro $L/alias; echo >$L/back; }} &
            exec {launcher} bash -c "$SCRIPT"'""", client.mount, env=env).output

    assert outcome("") == "old\nold\n"
    assert outcome(f"{BIN}/ahead run --") == "old\nold\n"


def test_a_watcher_hears_of_a_read_that_came_of_a_wrong_guess_and_then_of_the_right_one(lab):
    """Nobody can read a file unheard: see journal/what-a-running-process-shows.md."""
    local(f"mkdir watched; echo x | tee watched/{OLD} >watched/{NEW}", lab.scratch)
    watch = Watch(lab.scratch / "watched", Watch.OPEN)
    Stale(lab, f"{PAUSE}; cat {lab.scratch}/watched/$(cat header)").heal()
    assert watch.names() == [OLD, NEW]


@pytest.mark.parametrize("last, event", [(":", Watch.CLOSE_WRITE), ("echo >&3", Watch.CLOSE_WRITE), ("echo >&3", Watch.MODIFY)])
@pytest.mark.parametrize("first", [":", ": >guess; : >$TMPDIR/file"], ids=["created", "opened again"])
def test_a_watcher_hears_the_name_of_a_temporary_file_that_was_open_when_it_came(lab, first, last, event):
    job = lab.client("client", "20ms").start(f"{first}; exec 3>$TMPDIR/file; echo $TMPDIR; read; {last}", stdin=subprocess.PIPE,
                                             env={"TMPDIR": str(lab.scratch)})
    watch = Watch(Path(job.read_line().strip()), event)
    job.tell(), job.finish()
    assert watch.names() == ["file"]


WRITERS = ": >file; : >>file; : <>file; echo x 1<>file; truncate -s 0 file"


@pytest.mark.parametrize("place, doomed", [("$L", WRITERS), ("$L", ": >new"), ("$TMPDIR", WRITERS), ("$TMPDIR", ": >new")])
def test_a_watcher_hears_of_no_writer_that_came_of_a_wrong_guess(lab, place, doomed):
    """Such watchers start builds."""
    (lab.scratch / "local").mkdir()
    stale = Stale(lab, f"""echo {place} >$L/place; {PAUSE}; read; read v <header; cd {place}
        [ $v = {NEW} ] || {{ {doomed}; }}; cat file""", env={"L": str(lab.scratch / "local"), "TMPDIR": str(lab.scratch)})
    folder = Path((lab.scratch / "local/place").read_text().strip())
    (folder / "file").write_text("old\n")
    watch = Watch(folder, Watch.CLOSE_WRITE)
    stale.go_on()
    assert stale.heal().output == "old\n" and watch.names() == []


@pytest.mark.parametrize("place", ["$L", "$TMPDIR"])
def test_nor_of_one_of_a_file_that_the_job_has_made_itself(lab, place):
    (lab.scratch / "local").mkdir()
    stale = Stale(lab, f"""echo old >{place}/file; echo {place} >$L/place; read -t 0.2 || :; {PAUSE}; read; read v <header; cd {place}
        [ $v = {NEW} ] || {{ {WRITERS}; }}; cat file""", env={"L": str(lab.scratch / "local"), "TMPDIR": str(lab.scratch)})
    watch = Watch(Path((lab.scratch / "local/place").read_text().strip()), Watch.CLOSE_WRITE)
    stale.go_on()
    assert stale.heal().output == "old\n" and watch.names() == []


def test_a_watcher_hears_nothing_of_the_room_that_is_reserved_for_a_temporary_file(lab):
    """The reserve is closed when it has been idle for a moment, and at the latest when the job ends."""
    job = lab.client("client", rtt="100ms").start("echo $TMPDIR; read; exec 3>>$TMPDIR/file; : >flag; echo x >&3; echo written; read",
                                                  stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    folder = Path(job.read_line().strip())
    (folder / "file").touch()
    watch = Watch(folder, Watch.CLOSE_WRITE)
    job.tell(), job.read_line(), time.sleep(3), job.tell(), job.finish()
    assert set(watch.names()) == {"file"}


def test_a_watcher_hears_that_a_folder_was_created(lab):
    """An outsider watches a local folder for IN_CREATE."""
    (lab.scratch / "local").mkdir()
    watch = Watch(lab.scratch / "local", Watch.CREATE)
    Scene(lab, f"{PAUSE}; read -r _ <old || :; mkdir $L/folder; mkfifo $L/fifo; : >$L/file").heal()
    assert watch.names() == ["folder", "fifo", "file"]


def test_a_job_that_watches_its_own_folder_hears_what_linux_would_tell(lab):
    check_against_local_disk(lab, python("""import ctypes, os, struct, tempfile
libc, folder = ctypes.CDLL(None), tempfile.mkdtemp()
events = libc.inotify_init()
libc.inotify_add_watch(events, folder.encode(), 0x188), os.path.exists("absent")
os.mkdir(folder + "/folder"), os.close(os.open(folder + "/file", os.O_WRONLY | os.O_CREAT)), os.mkdir(folder + "/last")
heard = b""
while b"last" not in heard: heard += os.read(events, 4096)
print([(hex(kind), name.strip(bytes(1))) for _, kind, _, _, name in struct.iter_unpack("4I16s", heard)])"""))


@pytest.mark.parametrize("ask", ["os.fstat(1).st_size", "os.lseek(1, 0, os.SEEK_CUR)"], ids=["size", "offset"])
def test_the_end_of_an_inherited_log_includes_what_an_outsider_has_appended(lab, ask):
    """The outsider's line comes while the job's is held."""
    log, client = lab.scratch / "log", lab.client("client")
    client.run(": >old; ls -l")
    asker = python(f"import os, sys; print({ask}, file=sys.stderr)")
    script = f"""echo ready >&2; read -r _; read -r _ <old || :; echo ours; until [ -e $L/flag ]; do sleep 0.01; done; {asker}"""
    job = client.start_plain(f'{BIN}/ahead run -- bash -c "$SCRIPT" 2>&1 >>{log}', stdin=subprocess.PIPE,
                             env={"SCRIPT": script, "L": str(lab.scratch)})
    assert job.read_line() == "ready\n"
    client.link("--cut"), job.tell(), time.sleep(0.5)
    local(f"echo theirs >>{log}; : >{lab.scratch}/flag; sleep 1")
    client.link("--heal")
    assert job.finish().output == "12\n"


def test_statx_tells_all_of_a_file_with_held_changes(lab):
    """The time of birth of a new file, and the numbers of a terminal that has held output."""
    check_against_local_disk(lab, """[ -e absent ] || echo x >$TMPDIR/file; [ $(stat -c %W $TMPDIR/file) = 0 ] || echo born
        script -qec '[ -e other ] || echo x; stat -Lc %t $(tty)' /dev/null""")


def test_proc_shows_a_process_that_came_of_a_wrong_guess_until_its_rollback(lab):
    """Nobody can hide a process: see journal/what-a-running-process-shows.md."""
    stale = Stale(lab, f"{PAUSE}; exec -a $(cat header) head -n1")

    def shown():
        return {proc_file(pid, "cmdline").partition("\0")[0] for pid in processes(stale.job)} & {OLD, NEW}
    eventually(lambda: shown() == {OLD})
    stale.office.link("--heal"), eventually(lambda: shown() == {NEW})
    stale.job.tell(), stale.heal()


@pytest.mark.parametrize("look", ['os.readlink(f"/proc/{child}/exe")', 'open(f"/proc/{child}/comm").read()'], ids=["exe", "comm"])
def test_a_job_does_not_print_the_name_of_a_program_that_a_wrong_guess_has_started(lab, look):
    local(f"cp /bin/sleep {OLD}; cp /bin/sleep {NEW}", lab.scratch)
    stale = Stale(lab, "exec " + python(f"""import os, time
print("ready"), input()
child = os.fork()
if not child: os.execl("{lab.scratch}/" + open("header").read().strip(), "sleep", "3")
time.sleep(1), print({look}), os.wait()"""))
    time.sleep(1.5)
    assert OLD not in stale.heal().output


EXCHANGE = python("import ctypes, sys; assert ctypes.CDLL(None).renameat2(-100, sys.argv[1].encode(), -100, sys.argv[2].encode(), 2) == 0")


@pytest.mark.parametrize("before, after", [("echo >$L/file", "mv $L/file $TMPDIR"), ("mkdir $L/d; echo >$L/d/file", "mv $L/d $TMPDIR; mv $TMPDIR/d/file $TMPDIR"),
                                           ("mkdir $TMPDIR/d; echo >$TMPDIR/file; ln $TMPDIR/file $TMPDIR/d; mv $TMPDIR/d $L", ":"),
                                           ("echo >$L/file; echo >$TMPDIR/file", f"{EXCHANGE} $TMPDIR/file $L/file"),
                                           ("mkdir $L/d $TMPDIR/d; echo >$L/d/file", f"{EXCHANGE} $TMPDIR/d $L/d; mv $TMPDIR/d/file $TMPDIR")],
                         ids=["moved in", "in a folder that is moved in", "with a second name in a folder that is moved out",
                              "exchanged", "in a folder that is exchanged"])
def test_an_outsiders_lock_holds_on_a_file_that_is_in_the_jobs_own_folder_too(lab, before, after):
    (lab.scratch / "local").mkdir()
    job = lab.client("client").start(f"{before}; {PAUSE}; {after}; flock -n $TMPDIR/file true || echo refused", stdin=subprocess.PIPE,
                                     env={"L": str(lab.scratch / "local"), "TMPDIR": str(lab.scratch)})
    assert job.read_line() == "ready\n", job.errors
    with next((lab.scratch / "local").rglob("file")).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX), job.tell()
        assert job.finish().output == "refused\n"
