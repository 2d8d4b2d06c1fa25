"""Every way to learn what an outsider has done on this machine is a look, and follows the job's earlier steps."""
import os
import subprocess
import time

import pytest
from harness import PYTHON, Job, eventually, local
from harness.stale import await_rest

GROW, SEND, MOVE = "printf 11 1<>file", "echo >fifo", "mv folder moved"
FIFO = 'fifo = os.open("fifo", os.O_RDWR)'
OWN_FILE = 'file = os.open(temp + "/file", os.O_RDWR | os.O_CREAT); os.write(file, b"0")'
# What the job does beforehand, its look, and what the outsider does.
LOOKS = {
    "select": (FIFO, "len(select.select([fifo], [], [], 0)[0])", SEND),
    "select with a timeout": (FIFO, "len(select.select([fifo], [], [], 0.01)[0])", SEND),
    "epoll": (f"{FIFO}; events = select.epoll(); events.register(fifo, select.EPOLLIN)", "len(events.poll(0))", SEND),
    "FIONREAD": (FIFO, "fcntl.ioctl(fifo, termios.FIONREAD, bytes(4))", SEND),
    "inotify": ('libc = ctypes.CDLL(None); watch = libc.inotify_init(); libc.inotify_add_watch(watch, b"file", 2)',
                "len(select.select([watch], [], [], 0)[0])", GROW),
    "SEEK_HOLE": ('file = os.open("file", os.O_RDONLY)', "os.lseek(file, 0, os.SEEK_HOLE)", GROW),
    "getcwd": ('os.chdir("folder")', "os.getcwd()", MOVE),
    "link to the working folder": ('os.chdir("folder")', 'os.readlink("/proc/self/cwd")', MOVE),
    "link to an open file": ('file = os.open("file", os.O_RDONLY)', 'os.readlink(f"/proc/self/fd/{file}")', "mv file moved"),
    "priority": ("", "os.getpriority(os.PRIO_PROCESS, 0)", "renice -n 19 $PID"),
    "listing of $TMPDIR": ("", "os.listdir(temp)", ": >$TEMP/theirs"),
    "name in $TMPDIR": ("", 'os.path.exists(temp + "/theirs")', ": >$TEMP/theirs"),
    "size in $TMPDIR": (OWN_FILE, 'os.stat(temp + "/file").st_size', f"cd $TEMP; {GROW}"),
    "open file in $TMPDIR": (f'{OWN_FILE}; ctypes.CDLL(None).syncfs(os.memfd_create("nothing"));'
                             'file = os.open(temp + "/file", os.O_RDONLY)', "os.pread(file, 9, 0)", f"cd $TEMP; {GROW}"),
}
TEMPORARY_LOOKS = {
    "file that it has made in $TMPDIR": (OWN_FILE, "os.pread(file, 9, 0)", f"cd $TEMP; {GROW}"),
    "links of $TMPDIR": ("", "os.stat(temp).st_nlink", "mkdir $TEMP/theirs"),
    "FIFO in $TMPDIR": ('os.mkfifo(temp + "/own"); fifo = os.open(temp + "/own", os.O_RDWR)', LOOKS["select"][1], "echo >$TEMP/own"),
    "mapping in $TMPDIR": (f'{OWN_FILE}; pages = mmap.mmap(os.open(temp + "/file", os.O_RDONLY), 1, prot=mmap.PROT_READ)', "pages[0]",
                           f"cd $TEMP; {GROW}"),
}
OWN_LOOKS = {
    "signal": ("signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])", "len(signal.sigpending())", "kill -USR1 $PID"),
    "handler": ("heard = []; signal.signal(signal.SIGUSR1, lambda *_: heard.append(1))", "len(heard)", "kill -USR1 $PID"),
    "limit": ("import resource", "resource.getrlimit(resource.RLIMIT_CPU)", "prlimit --cpu=999 --pid $PID"),
}


def check_order(lab, first, prepare, look, outsider):
    """The outsider acts while the job's first step is nowhere to be seen. So the look must give the same as a later one."""
    client, other, place = lab.client("client"), lab.client("other"), lab.scratch / "place"
    (place / "folder").mkdir(parents=True), (place / "file").write_text("0"), os.mkfifo(place / "fifo")
    client.run(": >old; ls -l")
    (lab.scratch / "program.py").write_text(f"""import ctypes, fcntl, mmap, os, select, signal, termios
share, place, temp = os.getcwd(), "{place}", os.environ["TMPDIR"]
os.chdir(place)
{prepare}
print(os.environ["TMPDIR"], os.getpid(), flush=True), input()
os.stat(share + "/old"), os.mkdir({first} + "/mine")
print({look}, flush=True), input(), print({look})""")
    job = client.start(f"exec /usr/bin/python3 {lab.scratch}/program.py", stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    temp, pid = job.read_line().split()
    if "$TEMP" in outsider:
        os.listdir(temp)  # or the outsider would wait, and so come after the job's first step
    client.link("--cut"), job.tell(), time.sleep(0.2), await_rest(job)
    local(outsider, place, env={"TEMP": temp, "PID": pid})
    assert not (other.mount / "mine").exists() and not (place / "mine").exists()
    client.link("--heal")
    early = job.read_line()
    job.tell()
    assert early == job.finish().output


@pytest.mark.parametrize("first", ["share", "place"])
@pytest.mark.parametrize("look", LOOKS)
def test_a_look_follows_the_change_before_it(lab, look, first):
    check_order(lab, first, *LOOKS[look])


@pytest.mark.parametrize("look", TEMPORARY_LOOKS)
def test_a_look_at_what_the_job_had_in_its_guarded_folder_follows_the_change_before_it(lab, look):
    check_order(lab, "share", *TEMPORARY_LOOKS[look])


@pytest.mark.parametrize("look", OWN_LOOKS)
@pytest.mark.known_bug("order8", race=True)
def test_a_look_at_what_an_outsider_has_done_to_the_job_follows_the_change_before_it(lab, look):
    check_order(lab, "share", *OWN_LOOKS[look])


@pytest.mark.parametrize("first", ['os.mkdir("mine")', *(f'os.close(os.open({to} + "/mine", os.O_CREAT | os.O_WRONLY))' for to in ("place", "temp"))],
                         ids=["share", "local disk", "$TMPDIR"])
@pytest.mark.parametrize("look", ["os.stat(place + '/file').st_size", "os.fstat(file).st_size"], ids=["stat", "fstat"])
def test_a_look_whose_answer_is_slow_to_come_follows_the_step_before_it(lab, first, look):
    """The kernel has answered, but the process hears of it only when its first step is real. So it goes with a local disk that is
    really NFS, or on a busy machine. Here strace holds the answer back until it is ended."""
    client, other, place = lab.client("client"), lab.client("other"), lab.scratch / "place"
    place.mkdir(), (place / "file").write_text("0"), (trace := lab.scratch / "trace").touch()
    client.run(": >old; ls -l")
    (lab.scratch / "program.py").write_text(f"""import os
place, temp = "{place}", os.environ["TMPDIR"]
file = os.open(place + "/file", os.O_RDONLY)
os.mkdir("begun"), print(os.getpid(), flush=True), input()
os.stat("old"), {first}
print({look})""")
    job = client.start(f"exec {PYTHON} {lab.scratch}/program.py", stdin=subprocess.PIPE, env={"TMPDIR": str(place)})
    pid, call = job.read_line().strip(), "newfstatat" if "os.stat" in look else "fstat"
    os.listdir(next(place.glob("ahead-??????")) / "job/tmp")  # from now on we can look there without waiting
    tracer = lab.adopt(Job(f"exec strace -o {trace} -p {pid} -P {place}/file -e trace={call} -e inject={call}:delay_exit=100s 2>&1", place))
    assert "attached" in tracer.read_line()
    client.link("--cut"), job.tell()
    eventually(lambda: "DELAYED" in trace.read_text())
    local(GROW, place)

    def is_real():
        return "mine" in os.listdir(other.mount) or any(place.rglob("mine"))
    assert not is_real()
    client.link("--heal"), eventually(is_real), time.sleep(0.2), await_rest(job, spinning=1)
    tracer.process.kill()
    assert job.finish().output == "2\n"
