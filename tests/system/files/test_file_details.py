"""Rights, times, attributes and locks of the files that a job has open."""
import errno
import fcntl
import os
import subprocess
import time

import pytest
from harness import PYTHON, eventually, local
from harness.rigs.file import RUN, script_file


def test_a_descriptor_keeps_its_rights_whatever_the_mode_of_its_file(lab):
    """A program creates a read-only file of the share and fills it through the descriptor that it got, as cp, tar and git do. For splice,
    a large shared mapping and a program on the plain mount, a job opens the file again by its number."""
    lab.client("centre", user="0:0").plain("chmod 777 .")
    ann = lab.client("ann", user="7001:7001")
    program = script_file(lab, """
import mmap, os, subprocess
fd = os.open("file", os.O_RDWR | os.O_CREAT, 0o444)
for call in (lambda: os.splice(0, fd, 100), lambda: subprocess.run(["unshare", "echo", "more"], stdout=fd, check=True),
             lambda: os.ftruncate(fd, 40 << 20) or mmap.mmap(fd, 40 << 20).close()):
    try:
        call()
        print("done")
    except Exception as error:
        print(error)
""")
    for launcher in "", RUN:
        assert ann.plain(f"rm -f file; echo data | {launcher} {PYTHON} {program}").output == "done\n" * 3, launcher


def test_only_its_owner_can_open_a_file_by_number_against_its_mode(lab):
    lab.client("centre", user="0:0").plain("chmod 777 .")
    ann, bob = lab.client("ann", user="7001:7001"), lab.client("bob", user="7002:7002")
    by_number = ann.plain("echo secret >file; chmod 0 file; stat -c .ahead-inodes/%i file").output.strip()
    assert ann.plain(f"cat {by_number}; ! cat file; ! echo x >>file").output == "secret\n"
    assert bob.plain(f"cat {by_number} || echo x >>{by_number}", status=1).output == ""


def test_a_local_program_can_be_run_once_the_job_has_said_that_it_is_built(lab):
    """A job copies a program to local disk and then says so. An outsider who runs it at once must not get ETXTBSY."""
    client = lab.client("client", rtt="40ms")
    for number, start in enumerate([client.start_plain, client.start]):
        job = start(f"for n in $(seq 30); do touch flag; cp /bin/true {lab.scratch}/{number}-$n; echo $n; read; done", stdin=subprocess.PIPE)
        failures = []
        while line := job.read_line():
            try:
                os.waitpid(os.posix_spawn(lab.scratch / f"{number}-{line.strip()}", ["true"], {}), 0)
            except OSError as error:
                failures.append(error.strerror)
            job.tell()
        assert failures == [], start.__name__


def test_a_local_program_can_be_run_though_a_checkpoint_was_taken_while_it_was_written(lab):
    """The installer has waited, so the kernel opens the file for it. It is large, so that its checkpoints take long to die."""
    client = lab.client("client", rtt="40ms")
    client.plain("touch flag")
    program = script_file(lab, """
import os, sys
heap, data = bytearray(b"1") * (50 << 20), open("/bin/true", "rb").read()
for n in range(30):
    os.read(0, 1)
    fd = os.open(f"{sys.argv[1]}/{n}", os.O_WRONLY | os.O_CREAT, 0o755)
    os.write(fd, data), os.utime("flag"), os.close(fd), os.write(1, b"built\\n")
""")
    job = client.start(f"exec {PYTHON} {program} {lab.scratch}", stdin=subprocess.PIPE)
    for n in range(30):
        job.tell(), job.read_line()
        os.waitpid(os.posix_spawn(lab.scratch / str(n), ["true"], {}), 0)
    job.finish()


def test_a_local_program_can_be_run_once_ahead_run_has_returned(lab):
    """As in `ahead run install-it && program`. The installer is large, so that its checkpoints take long to die."""
    client = lab.client("client", rtt="40ms")
    client.plain("cp /bin/true built")
    program = script_file(lab, "import os, shutil, sys; heap = bytearray(b'1') * (50 << 20); os.utime('.'); shutil.copy('built', sys.argv[1])")
    for number, launcher in enumerate(["", RUN]):
        client.plain(f"for to in {lab.scratch}/{number}-{{1..10}}; do {launcher} {PYTHON} {program} $to; $to; done")


def test_truncating_an_empty_temporary_file_gives_it_a_new_time(lab):
    """`: >stamp` is a common way to touch a file."""
    client = lab.client("client", rtt="200ms")
    script = """touch flag; cd $TMPDIR; : >stamp; sleep 0.02; echo x >source; sleep 0.02; : >stamp
        if [ source -nt stamp ]; then echo stale; else echo current; fi; rm stamp source"""
    for run in client.plain, client.run:
        assert run(script, env={"TMPDIR": str(lab.scratch)}).output == "current\n"


def test_every_descriptor_of_a_local_folder_shows_its_new_time(lab):
    """A duplicate is asked after a held mkdir, and after the first descriptor."""
    client = lab.client("client", rtt="200ms")
    program = script_file(lab, """
import os, sys
os.mkdir(sys.argv[1])
folder = os.open(sys.argv[1], os.O_RDONLY)
os.utime("."), os.utime(folder, (5, 5)), os.fstat(folder)
duplicate = os.dup(folder)
os.mkdir("new", dir_fd=folder)
print(os.fstat(folder).st_mtime > 5, os.fstat(duplicate).st_mtime > 5)
""")
    for number, run in enumerate([client.plain, client.run]):
        assert run(f"{PYTHON} {program} {lab.scratch}/{number}").output == "True True\n"


@pytest.mark.parametrize("flags", ["+S +d", "+S", "+A"])
def test_a_new_local_file_inherits_the_attributes_of_its_folder(lab, flags):
    """What a job makes under a guess gets the attributes that its folder passes on, such as synchronous writes."""
    client, folder = lab.client("client", rtt="40ms"), lab.scratch / "folder"
    if local(f"mkdir {folder}; chattr {flags} {folder}", status=None).status != 0:
        pytest.skip("needs a file system with those attributes")
    for number, run in enumerate([client.plain, client.run]):
        run(f"touch flag; echo x >{folder}/file{number}; mkdir {folder}/folder{number}")
    assert local("lsattr -d f*1", folder).output.replace("1\n", "0\n") == local("lsattr -d f*0", folder).output


RARE_CALLS = """
import ctypes, errno, fcntl, os, sys
def link(fd):
    os.link(f"/proc/self/fd/{fd}", "back", src_dir_fd=fd, follow_symlinks=True), os.unlink("back")
share = os.open(".", 0)
os.chdir(sys.argv[1])
removed, reader = os.open("file", os.O_RDWR | os.O_CREAT), os.open("file", os.O_RDONLY)
other = os.open("other", os.O_WRONLY | os.O_CREAT)
writer = os.open("other", os.O_WRONLY)
unnamed, private = (os.open(".", os.O_RDWR | os.O_TMPFILE | more) for more in (0, os.O_EXCL))
os.fchmod(unnamed, 0o600), os.unlink("file")
for call in (lambda: link(removed), lambda: link(private), lambda: link(unnamed), lambda: link(unnamed),
             lambda: os.copy_file_range(unnamed, reader, 1), lambda: os.copy_file_range(other, removed, 1),
             lambda: fcntl.fcntl(writer, fcntl.F_GETOWN), lambda: fcntl.fcntl(other, fcntl.F_GET_SEALS)):
    try:
        os.utime(share)
        print(call())
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


@pytest.mark.parametrize("place", ["share", "local disk"])
def test_rare_calls_on_descriptors_answer_as_linux_does(lab, place):
    client = lab.client("client", rtt="20ms")
    script = f"{PYTHON} {script_file(lab, RARE_CALLS)} {'.' if place == 'share' else lab.scratch}"
    expected = client.plain(script).output
    assert expected.split()[:7] == ["ENOENT", "ENOENT", "None", "ENOENT", "EBADF", "EBADF", "0"]
    assert client.run(script).output == expected


COUNT = """
import fcntl, os, subprocess, sys
counter = os.open("counter", os.O_RDWR)
os.pread(counter, 9, 0)
lock = os.open(sys.argv[1], os.O_RDWR)
print("ready", flush=True), os.read(0, 1)
if sys.argv[2] == "by a child":
    subprocess.run(["flock", str(lock)], pass_fds=[lock], check=True)
else:
    os.stat("."), fcntl.flock(lock, fcntl.LOCK_EX)
os.pwrite(counter, b"%d" % (int(os.pread(counter, 9, 0)) + 1), 0)
os.close(counter)
"""


def test_an_open_file_is_read_afresh_under_a_lock_that_a_child_has_taken(lab):
    """A process has a counter open, has flock(1) lock it as `flock 9` does, and adds one. A colleague's earlier update under the same lock must count,
    though the descriptor has read the old version."""
    office, centre = lab.client("office"), lab.client("centre")
    for start in office.start_plain, office.start:
        centre.plain("printf 1 >counter")
        office.run("ls -l . >/dev/null; cat counter")
        job = start(f"exec {PYTHON} {script_file(lab, COUNT)} counter 'by a child'", stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        office.link("--cut")
        centre.plain("flock counter sh -c 'printf 2 1<>counter'")
        job.tell(), time.sleep(1)
        office.link("--heal")
        job.finish()
        assert centre.plain("cat counter").output == "3", start.__name__


def test_an_open_file_of_the_share_is_read_afresh_under_a_local_lock(lab):
    """Two programs on one client add to a counter on the share under a lock on local disk. The job guesses that the lock is free and reads the counter
    at once, so that read must be a guess which is checked under the lock."""
    client, lock = lab.client("client", rtt="600ms"), script_file(lab, "", "lock")
    for start in client.start_plain, client.start:
        client.plain("printf 1 >counter")
        job = start(f"exec {PYTHON} {script_file(lab, COUNT)} {lock} itself", stdin=subprocess.PIPE)
        assert job.read_line() == "ready\n", job.errors
        counter = os.open(client.mount / "counter", os.O_RDWR)
        with open(lock) as held:
            fcntl.flock(held, fcntl.LOCK_EX)
            os.pwrite(counter, b"2", 0), time.sleep(0.3)
            job.tell()  # its lock is made a round trip from now, when this one has been released
            os.close(counter)
        job.finish()
        assert client.plain("cat counter").output == "3", start.__name__


@pytest.mark.parametrize("make", ['os.close(os.open("next", os.O_CREAT | os.O_WRONLY))', 'os.symlink("nowhere", "next")'], ids=["file", "link"])
def test_a_stat_returns_while_a_sibling_keeps_replacing_the_local_file(lab, make):
    """The sibling stops only once the stat has returned."""
    program = script_file(lab, f"""
import os, select, sys
share = os.open(".", 0)
os.chdir(sys.argv[1])
def publish(): os.stat(share), {make}, os.rename("next", "status")
(started, start), (stopped, stop) = os.pipe(), os.pipe()
if not os.fork():
    publish(), os.write(start, b"x")
    while not select.select([stopped], [], [], 0.002)[0]: publish()
    os._exit(0)
os.read(started, 1)
print([os.lstat("status").st_uid == os.getuid() for _ in range(25)])
os.write(stop, b"x"), os.wait()
""")
    assert lab.client("client", rtt="100ms").run(f"{PYTHON} {program} {lab.scratch}", timeout=100).output == f"{[True] * 25}\n"


def start_unless_busy(program):
    try:
        return subprocess.Popen([program], stdin=subprocess.PIPE)
    except OSError as error:
        assert error.errno == errno.ETXTBSY


def test_a_temporary_program_that_an_outsider_runs_is_replaced_and_not_written(lab):
    """`cp -f` removes its target if the kernel refuses to open it."""
    client = lab.client("client", rtt="200ms")
    job = client.start("cp /bin/cat $TMPDIR/tool; echo $TMPDIR/tool; read; : >flag; cp -f /bin/echo $TMPDIR/tool; $TMPDIR/tool new",
                       stdin=subprocess.PIPE, env={"TMPDIR": str(lab.scratch)})
    tool = job.read_line().strip()
    with eventually(lambda: start_unless_busy(tool)):
        job.tell()
        assert job.finish().output == "new\n"


UNNAMED = """
import errno, os, socket, sys
def link(fd):
    try:
        os.link(f"/proc/self/fd/{fd}", "named", src_dir_fd=fd, follow_symlinks=True), os.unlink("named"), print("linked")
    except OSError as error:
        print(errno.errorcode[error.errno])
def unnamed(): return os.open(".", os.O_RDWR | os.O_TMPFILE)
sent, ends = unnamed(), socket.socketpair()
socket.send_fds(ends[0], [b"x"], [sent])
for fd in [os.open(f"/proc/self/fd/{unnamed()}", how) for how in (os.O_RDONLY, os.O_PATH)] + [sent, 0]:
    link(fd), link(fd)
"""


def test_a_file_that_awaits_its_name_gets_one_through_any_descriptor(lab):
    """It has been opened again, or sent to somebody, or was made by whoever started the job."""
    client = lab.client("client", rtt="20ms")
    start = f"""{PYTHON} -c 'import os, sys; os.dup2(os.open(".", os.O_RDWR | os.O_TMPFILE), 0); os.execvp(sys.argv[1], sys.argv[1:])'"""
    for launcher in "", RUN:
        assert client.plain(f"{start} {launcher} {PYTHON} {script_file(lab, UNNAMED)}").output == "linked\nENOENT\n" * 4


@pytest.mark.parametrize("effect", ["os.write(2, b'warning'), os.path.exists('header')", "os.mkdir(sys.argv[1])"],
                         ids=["output", "local change"])
def test_the_offset_follows_an_append_to_a_log_whose_batch_has_an_effect(lab, effect):
    """As make 4.4 does, the job sets the append mode for its run, and takes it off at its end."""
    program = script_file(lab, f"""import fcntl, os, sys, time
fcntl.fcntl(1, fcntl.F_SETFL, os.O_APPEND); os.mkdir("first"); time.sleep(0.5)
os.write(1, b"the build's log\\n"); {effect}; fcntl.fcntl(1, fcntl.F_SETFL, 0)""")
    script = f"{{ {RUN} {PYTHON} {program} {lab.scratch}/made; echo done; }} 2>&1 >log | cat >/dev/null; cat log"
    assert lab.client("client", "60ms").plain(script).output == "the build's log\ndone\n"
