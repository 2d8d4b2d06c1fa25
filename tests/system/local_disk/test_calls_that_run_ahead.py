"""Calls that no outsider can see do not wait for the servers. Each here follows a change that a cut link keeps unconfirmed."""
import subprocess

import pytest
from harness import PYTHON, eventually, local

# What the program does beforehand, and the calls.
CALLS = {
    "free memory": ("", 'open("/proc/meminfo").read(), open("/proc/loadavg").read(), open("/proc/stat").read()'),
    "sysfs": ("", 'os.listdir("/sys/class"), os.path.exists("/sys/devices/system/cpu/cpu0/topology")'),
    "an outsider": ("", 'open("/proc/1/stat").read()'),
    "interfaces": ("", 'open("/proc/net/dev").read()'),
    "empty poll": ("", "select.select([0], [], [], 0), fcntl.ioctl(0, termios.FIONREAD, bytes(4))"),
    "empty read": ("os.set_blocking(fifo := os.open(f'{place}/fifo', os.O_RDWR), False)",
                   "assert libc.read(fifo, bytes(1), 1) == -1"),
    "priority": ("", "os.getpriority(os.PRIO_PROCESS, 0)"),
    "mapping": ("pages = mmap.mmap(os.open(f'{place}/file', os.O_RDONLY), 1, prot=mmap.PROT_READ)", "pages[0]"),
    "splice to /dev/null": ("", """ends = os.pipe(); os.write(ends[1], b"abc")
assert os.splice(ends[0], os.open("/dev/null", os.O_WRONLY), 2) == 2 and os.read(ends[0], 9) == b"c" """),
    "subreaper": ("", "assert libc.prctl(36, 1) == 0"),
    "a declared folder's times": ("os.listdir(f'{place}/declared')",
                                  "open(f'{place}/declared/new', 'w').close(), os.stat(f'{place}/declared')"),
    "free space": ("os.statvfs('.')", "os.statvfs('.')"),
    "huge pages": ("pages = mmap.mmap(-1, 1 << 21); pages[0] = 1",
                   "libc.madvise(ctypes.byref(ctypes.c_char.from_buffer(pages)), 1 << 21, 14)"),
}


def start_behind_a_cut_link(lab, prepare, calls, then=""):
    client = lab.client("client")
    local("mkdir declared; mkfifo fifo; echo text >file", lab.scratch)
    (lab.scratch / "program.py").write_text(f"""import ctypes, fcntl, mmap, os, select, termios
libc, place = ctypes.CDLL(None), "{lab.scratch}"
os.listdir()
{prepare}
print("ready", flush=True), input(), os.mkdir("mine")
{calls}
libc.prctl(15, b"has-run-ahead")
{then}
print("done"), input()""")
    job = client.start(f"exec {PYTHON} {lab.scratch}/program.py", "--private", str(lab.scratch / "declared"),
                       stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n", job.errors
    client.link("--cut"), job.tell()
    return client, job


def has_run_ahead(job):
    return local(f"pgrep -s {job.process.pid} -x has-run-ahead", status=None).output


@pytest.mark.parametrize("name", CALLS)
def test_a_call_runs_ahead(lab, name):
    client, job = start_behind_a_cut_link(lab, *CALLS[name])
    eventually(lambda: has_run_ahead(job), 30)
    client.link("--heal"), job.tell()
    assert job.finish().output == "done\n"


def test_a_file_behind_an_outsiders_link_has_the_jobs_change(lab):
    client = lab.client("client", "20ms")
    outsider = client.start_plain("read x", stdin=subprocess.PIPE)
    theirs = f"/proc/{outsider.process.pid}/cwd"
    script = f"echo old >file; exec 3<{theirs}/file; echo new >other; cat {theirs}/other - <&3"
    assert client.run(script).output == "new\nold\n"


def test_a_rollback_takes_back_a_wish_to_adopt_orphans(lab):
    other = lab.client("other")
    client, job = start_behind_a_cut_link(lab, "", 'os.path.exists("theirs") or libc.prctl(36, 1)',
                                          "flag = ctypes.c_int(); libc.prctl(37, ctypes.byref(flag)); print(flag.value)")
    eventually(lambda: has_run_ahead(job), 30)
    other.plain(": >theirs")
    client.link("--heal"), job.tell()
    assert job.finish().output == "0\ndone\n"


def test_looks_after_a_lock_has_been_freed_begin_no_turns_of_their_own(lab):
    client = lab.client("client", "40ms")
    job = client.run("for i in $(seq 40); do flock lock sh -c \"echo $i >>log\"; done; wc -l <log")
    assert job.output == "40\n" and job.stats["barriers"] <= 20
