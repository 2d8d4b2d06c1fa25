"""Outsiders see a job's changes and looks in the order of a run that waited."""
import os
import select
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, Job, eventually, local
from harness.rigs.outsider import Scene, job_with_mounts_of_its_own, outsiders_answer, python
from harness.stale import PAUSE, supervisor_of


@pytest.mark.parametrize("lock", ["flock", "mkdir"])
def test_a_lock_on_the_share_guards_a_mapped_local_counter(lab, lock):
    """A job and a plain program each take a lock on the share, add one to a counter in a shared mapping of a local file, and
    let go. The job must not load the counter while its lock is only guessed."""
    take, free = {"flock": ("fcntl.flock(lock, fcntl.LOCK_EX)", "fcntl.flock(lock, fcntl.LOCK_UN)"),
                  "mkdir": ('os.mkdir("held")', 'os.rmdir("held")')}[lock]
    start = 'import fcntl, mmap, os; lock = open("lock"); counter = mmap.mmap(os.open(os.environ["L"] + "/counter", os.O_RDWR), 1)'
    count = f"{take}; counter[0] += 1; {free}"
    scene = Scene(lab, python(f'{start}; print("ready"); input(); {count}'), before="head -c 1 /dev/zero >$L/counter")
    scene.colleague(python(f"{start}; {count}"))
    scene.heal()
    assert (scene.local / "counter").read_bytes()[0] == 2


@pytest.mark.parametrize("place", ["$L", "/dev/shm"])
@pytest.mark.parametrize("mode", ["O_RDWR", "O_RDONLY", "O_RDWR | os.O_CREAT"])
def test_a_load_from_a_mapped_local_file_follows_the_change_before_it(lab, place, mode):
    """Each side raises its flag and then looks at the other's, wherever the file is and however it was opened."""
    path = f"{place}/flag-{lab.folder.parent.name}"
    try:
        scene = Scene(lab, python(f"""import mmap, os
file = os.open(os.path.expandvars("{path}"), os.{mode})
{"" if mode == "O_RDONLY" else "os.ftruncate(file, 1)"}
theirs = mmap.mmap(file, 1, prot={"mmap.PROT_READ" if mode == "O_RDONLY" else "mmap.PROT_READ | mmap.PROT_WRITE"})
print("ready", theirs[0]), input(), os.mkdir("mine"), print(theirs[0])"""), before=":" if "CREAT" in mode else f"truncate -s 1 {path}")
        assert scene.colleague(f"printf A 1<>{path}; [ -e mine ] || echo first") == "first\n"
        assert scene.heal().output == "65\n"
    finally:
        Path(path).unlink(missing_ok=True)


@pytest.mark.parametrize("where", ["moved into $TMPDIR", "standard output", "made in $TMPDIR"])
def test_a_flag_on_the_share_is_not_seen_before_the_local_data_behind_it(lab, where):
    """A job writes its result to a local file and then creates `done` on the share. A colleague looks while the verdict is on its way."""
    client, other = lab.client("client"), lab.client("other")
    log = lab.scratch / "log"
    log.touch()
    before, write = {"moved into $TMPDIR": (f"mv {log} $TMPDIR/data; echo begun >>$TMPDIR/data", "echo result >>$TMPDIR/data"),
                     "made in $TMPDIR": ("echo begun >$TMPDIR/data", "echo result >>$TMPDIR/data"),
                     "standard output": ("echo begun", "echo result")}[where]
    script = f"[ ! -e done ]; {before}; sleep 0.3; echo $TMPDIR >&3; read; [ ! -e done ]; {write}; : >done"
    with open(log) as opened:
        job = lab.adopt(Job(f"exec {BIN}/ahead run -- bash -ec '{script}' 3>&1 >{log if where == 'standard output' else '/dev/null'}",
                            client.mount, stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)}))
        folder = Path(job.read_line().strip())
        client.link("--cut-down"), job.tell(), time.sleep(1)
        is_done = (other.mount / "done").exists()
        text = outsiders_answer(client, (folder / "data").read_text if where == "made in $TMPDIR" else opened.read)
    job.finish()
    assert not is_done or text == "begun\nresult\n"


TEMPORARY = """import os, subprocess; name = os.environ["TMPDIR"] + "/ccAbCdEf.s"  # as gcc makes them
fd = os.open(name, os.O_CREAT | os.O_EXCL | os.O_RDWR, 0o600); print(name); input(); os.stat("old")"""
RESULTS = {
    "mktemp": "name=$(mktemp); echo $name; read; [ -e old ]; echo result >$name; : >done",
    "mkstemp": python(f'{TEMPORARY}; os.write(fd, b"result"); open("done", "w")'),
    "mkstemp for a child": python(f'{TEMPORARY}; subprocess.run(["printf", "result"], stdout=fd); open("done", "w")'),
    "mkstemp for a child that sets the flag": python(f'{TEMPORARY}; subprocess.run(["sh", "-c", "printf result; : >done"], stdout=fd)'),
    "a new name": "echo $TMPDIR/data; read; [ -e old ]; echo result >$TMPDIR/data; : >done",
    "a rename": "echo result >$TMPDIR/part; echo $TMPDIR/data; read; [ -e old ]; mv $TMPDIR/part $TMPDIR/data; : >done",
}


@pytest.mark.parametrize("how", RESULTS)
def test_a_flag_on_the_share_is_not_seen_before_a_temporary_file_whose_name_was_told(lab, how):
    """A file that has been made with mkstemp() for a child to fill must not be taken for a compiler's."""
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    job = client.start(RESULTS[how], stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    data = Path(job.read_line().strip())
    client.link("--cut-down"), job.tell(), time.sleep(1)
    is_done = "done" in os.listdir(other.mount)
    has_result = outsiders_answer(client, lambda: data.exists() and "result" in data.read_text())
    job.finish()
    assert has_result or not is_done


def test_a_request_on_the_share_is_not_seen_before_the_temporary_file_that_it_names(lab):
    """Its maker only hands it to a child, as a compiler's driver does. The child fills it and leaves the request."""
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    job = client.start(python("""import os, subprocess, tempfile
print(tempfile.gettempdir()), input(), os.stat("old")
fd, name = tempfile.mkstemp()
subprocess.run(["sh", "-c", f"printf result; ln -s {name} request; read x"], stdout=fd)"""),
                       stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    job.read_line(), client.link("--cut-down"), job.tell(), time.sleep(1)
    request = other.mount / "request"
    is_there = request.is_symlink()
    is_early = outsiders_answer(client, lambda: is_there and not (request.exists() and request.read_text() == "result"))
    eventually(request.is_symlink), job.tell(), job.finish()
    assert not is_early


def test_a_flag_on_the_share_is_not_seen_before_a_temporary_file_that_an_outsider_finds_by_listing(lab):
    """A process names and treats it as gcc does, and tells nobody its name. A child fills it, sets the flag and goes on."""
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    job = client.start(python("""import os, subprocess, tempfile
print(tempfile.gettempdir()), input(), os.stat("old")
fd = os.open(tempfile.gettempdir() + "/ccAbCdEf.s", os.O_CREAT | os.O_EXCL | os.O_RDWR, 0o600)
subprocess.run(["sh", "-c", "printf result; : >done; read x"], stdout=fd)"""),
                       stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    temp = Path(job.read_line().strip())
    client.link("--cut-down"), job.tell(), time.sleep(1)
    is_done = "done" in os.listdir(other.mount)
    has_result = outsiders_answer(client, lambda: any(file.read_text() == "result" for file in temp.iterdir()))
    job.tell(), job.finish()
    assert has_result or not is_done


@pytest.mark.parametrize("kind", ["pipe", "socket", "terminal"])
def test_a_flag_on_the_share_is_not_seen_before_the_output_behind_it(lab, kind):
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    reader, writer = {"pipe": os.pipe, "socket": lambda: [end.detach() for end in socket.socketpair()], "terminal": os.openpty}[kind]()
    with open(reader, "rb", 0) as output, open(writer, "wb") as given, subprocess.Popen(
            [BIN / "ahead", "run", "bash", "-c", "printf ready; read; [ -e old ]; printf result; : >done"],
            cwd=client.mount, stdin=subprocess.PIPE, stdout=given, bufsize=0) as job:
        assert output.read(5) == b"ready"
        client.link("--cut-down"), job.stdin.write(b"\n"), time.sleep(1)
        is_early = "done" in os.listdir(other.mount) and not select.select([output], [], [], 0)[0]
        client.link("--heal")
    assert job.returncode == 0 and not is_early


def test_of_a_job_that_prints_and_looks_for_a_flag_and_a_colleague_who_does_the_reverse_one_sees_the_other(lab):
    """The look must still be true when the output before it is written."""
    client, other = lab.client("client"), lab.client("other")
    client.run(": >old; ls -l")
    log = lab.scratch / "log"
    script = "echo begun; echo >&3; read; [ -e old ]; echo ready; [ ! -e flag ] || echo seen >&3"
    job = client.start_plain(f"exec {BIN}/ahead run -- bash -c '{script}' 3>&1 >{log}", stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut-down"), job.tell(), time.sleep(1)
    other.plain(": >flag")
    is_ready = "ready" in log.read_text()
    client.link("--heal")
    assert job.finish().output == "seen\n" or is_ready


@pytest.mark.parametrize("between", [":", ": >built; sleep 0.3"], ids=["at once", "in a later batch"])
@pytest.mark.parametrize("flag", ["flag", "$L/flag"])
@pytest.mark.parametrize("tell", ["file", "$TMPDIR", "pipe", "socket"])
def test_a_look_follows_the_output_before_it_wherever_both_are(lab, tell, flag, between):
    """The job says that it is ready and looks for a flag. A colleague sets the flag and then listens."""
    client, other, log = lab.client("client"), lab.client("other"), lab.scratch / "log"
    client.run(": >old; ls -l")
    env = {"L": str(lab.scratch), "TMPDIR": str(lab.scratch)}
    os.mkfifo(log) if tell == "pipe" else log.touch()
    with socket.create_server(("127.0.0.1", 0)) as listener, open(os.open(log, os.O_RDONLY | os.O_NONBLOCK), "rb", 0) as reader:
        before = {"$TMPDIR": "exec >$TMPDIR/log", "socket": f"exec >/dev/tcp/127.0.0.1/{listener.getsockname()[1]}"}.get(tell, ":")
        first, _, second = between.partition(";")
        script = f"{before}; echo $TMPDIR >&3; read; [ -e old ]; {first}; echo ready; {second or ':'}; [ ! -e {flag} ] || echo seen >&3"
        job = client.start_plain(f"exec {BIN}/ahead run -- bash -c '{script}' 3>&1 >{log}", stdin=subprocess.PIPE, env=env)
        temp = Path(job.read_line().strip())
        client.link("--cut-down"), job.tell(), time.sleep(1)
        other.plain(f": >{flag}", env=env)
        if tell == "socket":
            with listener.accept()[0] as peer:
                is_ready = bool(select.select([peer], [], [], 0)[0])
                client.link("--heal"), job.finish()
        else:
            is_ready = bool(outsiders_answer(client, (temp / "log").read_text if tell == "$TMPDIR" else reader.read))
            job.finish()
    assert job.output == "seen\n" or is_ready


@pytest.mark.parametrize("flags, finish", [("0", "os.fsync(flag), os.close(flag)"), ("0", "os.fdatasync(flag)"), ("0", "os.close(flag)"),
                                           ("os.O_SYNC", "None")])
def test_an_open_local_file_is_read_after_a_large_process_has_saved_its_write(lab, flags, finish):
    """A process of 200 MiB writes a flag on the share, which takes no checkpoint, and then reads a local file that it has open.
    An outsider does the reverse. Once the write has been synced or closed, one must see the other."""
    scene = Scene(lab, python(f"""import os, time
heap, flag, theirs = b"x" * (200 << 20), os.open("old", os.O_WRONLY | {flags}), os.open(os.environ["L"] + "/file", os.O_RDONLY)
os.statvfs("."), os.mkdir("begun"), print("ready"), input(), time.sleep(0.2)
os.write(flag, b"up"), {finish}
print(os.pread(theirs, 4, 0).decode())"""), before="echo none >$L/file")
    assert scene.colleague("echo seen 1<>$L/file; [ -s old ] || echo first") == "first\n"
    assert scene.heal().output == "seen\n"


@pytest.mark.parametrize("before, look", [(":", "[ -e /proc/$W/status ]"), ("exec 3</proc/$W/stat", "read -r line <&3"),
                                          (":", "(cd /proc; [ -e $W ])"), ("exec 3</proc/$W", "[ -e /dev/fd/3/status ]")])
def test_a_look_at_proc_follows_the_change_before_it(lab, before, look):
    """A job leaves a request on the share, and then looks in /proc for the worker. That has ended, and the share had no request
    even afterwards, so the job must find it gone."""
    # The second process keeps the worker's group in being, so that its number goes to nobody else.
    with subprocess.Popen("cat", stdin=subprocess.PIPE, process_group=0) as worker, \
            subprocess.Popen("cat", stdin=subprocess.PIPE, process_group=worker.pid):
        scene = Scene(lab, f"W={worker.pid}; {before}; {PAUSE}; : >request; if {look}; then echo it will be served; fi")
        worker.kill(), worker.wait()
        assert scene.colleague("[ -e request ] || echo none") == "none\n"
        assert scene.heal().output == ""


def test_a_look_at_the_machines_sockets_follows_the_change_before_it(lab):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(lab.scratch / "socket"))
        scene = Scene(lab, f"{PAUSE}; : >request; if [[ $(</proc/net/unix) = *{lab.scratch}/socket* ]]; then echo it will be served; fi")
    assert scene.colleague("[ -e request ] || echo none") == "none\n"
    assert scene.heal().output == ""


@pytest.mark.parametrize("is_installed", [False, True])
def test_a_load_from_a_mapped_installed_file_follows_the_change_before_it(lab, is_installed):
    """Each side raises its flag and then looks at the other's."""
    client, other, flag = lab.client("client"), lab.client("other"), lab.scratch / "installed/flag"
    flag.parent.mkdir(), flag.write_text("-")
    place = "/usr/local" if is_installed else flag.parent
    job = job_with_mounts_of_its_own(lab, client, f"mount --bind {flag.parent} {place}", python(f"""import mmap, os
theirs = mmap.mmap(os.open("{place}/flag", os.O_RDONLY), 1, prot=mmap.PROT_READ)
print("ready"), input(), os.mkdir("mine"), print(theirs[:].decode())"""))
    assert other.plain(f"printf A 1<>{flag}; [ -e mine ] || echo first").output == "first\n"
    client.link("--heal")
    assert job.finish().output == "A\n"


@pytest.mark.parametrize("table", ["/proc/self/mounts", "/proc/mounts", "/proc/self/mountinfo"])
def test_a_look_at_the_table_of_mounts_follows_the_change_before_it(lab, table):
    """A job leaves a request on the share and then looks for a disk. That has been unmounted, and the share had no request even
    afterwards, so the job must find it gone."""
    client, other, disk, order = lab.client("client"), lab.client("other"), lab.scratch / "disk", lab.scratch / "order"
    disk.mkdir(), os.mkfifo(order)
    prepare = f"mount -t tmpfs disk {disk}; mount --make-rshared /; (read x <{order}; umount {disk}; echo >{order}) >/dev/null & :"
    job = job_with_mounts_of_its_own(lab, client, prepare, python(f"""import os
print("ready"), input(), os.mkdir("request"), print("{disk}" in open("{table}").read())"""))
    order.write_text("\n"), order.read_text()
    assert other.plain("[ -e request ] || echo none").output == "none\n"
    client.link("--heal")
    assert job.finish().output == "False\n"


@pytest.mark.parametrize("setting", ["/proc/filesystems", "/sys/devices/system/cpu/online", "/proc/sys/kernel/pid_max"])
def test_a_look_at_a_setting_of_the_machine_follows_the_change_before_it(lab, setting):
    """A plain file stands in for it, since the test must not change the machine."""
    client, other, text = lab.client("client"), lab.client("other"), lab.scratch / "text"
    text.write_text("0")
    job = job_with_mounts_of_its_own(lab, client, f"mount --bind {text} {setting}", python(f"""import os
print("ready"), input(), os.mkdir("mine"), print(open("{setting}").read())"""))
    assert other.plain(f"printf 1 1<>{text}; [ -e mine ] || echo first").output == "first\n"
    client.link("--heal")
    assert job.finish().output == "1\n"


@pytest.mark.parametrize("look", ['os.path.exists("theirs")', '"theirs" in os.listdir(".")', 'os.stat(".").st_mtime_ns != before'])
def test_a_change_is_not_seen_before_a_local_effect_that_it_must_follow(lab, look):
    """A parent makes `mine` on local disk and then finds no `theirs` on the share, which its child makes a moment later. An
    outsider must not find `theirs` and no `mine`, though the child has not heard of that effect."""
    client, other = lab.client("client", "240ms"), lab.client("other")
    for attempt in range(5):
        mine, folder = lab.scratch / f"mine-{attempt}", other.mount / str(attempt)
        other.plain(f"mkdir {attempt}; : >{attempt}/old")
        job = client.start(python(f"""import os, time
before = os.stat(".").st_mtime_ns
os.listdir("."), os.stat("old"), print("ready"), input()
if not os.fork(): time.sleep(0.03), open("theirs", "w").close(), os._exit(0)
os.stat("old"), open("{mine}", "w").close(), print({look}), os.wait()"""), cwd=str(attempt), stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        before = folder.stat().st_mtime_ns
        job.tell()
        eventually(lambda: folder.stat().st_mtime_ns != before)  # a look at the name itself would make the batch late
        theirs_came_first = (folder / "theirs").exists() and not mine.exists()
        assert not (theirs_came_first and job.finish().output == "False\n"), f"attempt {attempt}"


def test_a_folders_time_is_ordered_with_a_look_at_local_disk(lab):
    """A job makes a file in a folder of the share and then reads a local file. An outsider changes that file and then asks for
    the folder's time, by its path. One must see the other."""
    scene = Scene(lab, f"{PAUSE}; : >out/new; cat $L/file", before="echo none >$L/file; touch -d 2001-01-01 out")
    seen = scene.colleague("echo seen >$L/file; date -r out +%Y")
    assert (seen, scene.heal().output) != ("2001\n", "none\n")


@pytest.mark.lab(leases=True)
def test_a_folders_time_is_ordered_when_the_jobs_own_machine_reads_it_under_a_lease(lab):
    """The job's client keeps its lease, and so must tell of that read. A stopped supervisor keeps the batch back."""
    client, flag = lab.client("client"), lab.scratch / "flag"
    flag.write_text("none\n")
    client.plain("mkdir out; touch -d 2001-01-01 out")
    job = client.start(f": >begun; ls out; {PAUSE}; : >out/new; read x <{flag}; echo $x", stdin=subprocess.PIPE)
    job.read_line()
    client.plain("for i in $(seq 20); do stat out; sleep 0.1; done")
    os.kill(supervisor_of(job), signal.SIGSTOP), job.tell(), time.sleep(0.3)
    seen = client.plain(f"echo seen >{flag}; date -r out +%Y").output
    os.kill(supervisor_of(job), signal.SIGCONT)
    assert (seen, job.finish().output) != ("2001\n", "none\n")


@pytest.mark.parametrize("what", ["load", "libc's cache"])
def test_a_look_at_what_nearly_every_program_reads_follows_the_change_before_it(lab, what):
    """A plain file stands in for /proc/loadavg. As glibc does, the program reads its cache if it cannot map it."""
    client, other, text = lab.client("client"), lab.client("other"), lab.scratch / "gconv/gconv-modules.cache"
    text.parent.mkdir(), text.write_text("0 0 0 0/1 1\n")
    look = 'open("/proc/loadavg").read(1)' if what == "load" else "chr((mapping or os.read(cache, 1))[0])"
    job = job_with_mounts_of_its_own(lab, client, f"mount --bind {text} /proc/loadavg; mount --bind {lab.scratch} /usr/local", python(f"""import mmap, os
cache = os.open("/usr/local/gconv/{text.name}", os.O_RDONLY)
try: mapping = mmap.mmap(cache, 1, prot=mmap.PROT_READ)
except OSError: mapping = None
print("ready"), input(), os.mkdir("mine"), print({look})"""))
    assert other.plain(f"printf 1 1<>{text}; [ -e mine ] || echo first").output == "first\n"
    client.link("--heal")
    assert job.finish().output == "1\n"


def test_glibc_converts_text_without_mapping_its_cache(lab):
    script = "printf 'caf\\351' | LC_ALL=C.UTF-8 iconv -f ISO-8859-1 -t UTF-16LE | od -An -tx1"
    assert lab.client("client").run(script).output == " 63 00 61 00 66 00 e9 00\n"


@pytest.mark.lab(leases=False)
def test_the_memory_that_sysinfo_tells_may_be_from_before_the_jobs_change_is_saved(lab):
    """gcc asks as it starts. Checkpoints take memory too, so waiting would not give the figure of a run that waited."""
    client = lab.client("client")
    job = client.start(python("""import ctypes, os
print("ready", flush=True), input(), os.mkdir("mine"), ctypes.CDLL(None).sysinfo(ctypes.create_string_buffer(128))
ctypes.CDLL(None).prctl(15, b"has-asked"), print(os.getpid()), input()"""), stdin=subprocess.PIPE)
    job.read_line(), client.link("--cut"), job.tell()
    eventually(lambda: local(f"pgrep -s {job.process.pid} -x has-asked", status=None).output)
    assert lab.client("other").plain("ls").output == ""
    client.link("--heal"), job.tell(), job.finish()


@pytest.mark.lab(leases=False)
def test_a_counter_of_the_kernels_rolls_nobody_back(lab):
    counter = "/sys/devices/system/node/node0/numastat"
    if not os.path.exists(counter):
        pytest.skip("this kernel has no NUMA")
    job = lab.client("client", "20ms").run(f"for i in $(seq 10); do [ ! -e absent ]; echo $i; cat {counter} >/dev/null; done")
    assert job.stats["processes_rolled_back"] == 0
