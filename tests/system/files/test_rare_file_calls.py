"""Uncommon calls on files, each made on the plain mount and in a job."""
import subprocess
import time

import pytest
from harness import PYTHON, ahead
from harness.rigs.file import RUN, script_file

PREAMBLE = """
import errno, fcntl, os, resource, subprocess, sys
def attempt(call, *arguments, **options):
    try:
        print(call(*arguments, **options))
    except OSError as error:
        print(errno.errorcode[error.errno])
def in_child(call):
    os.wait() if os.fork() else (call(), os._exit(0))
os.mkdir(os.environ["SHARE"] + f"/guess{os.getpid()}")
"""
PLACES = {"share": "$SHARE", "local disk": "$LOCAL"}


def compare(lab, place, program, redirections="", before=":"):
    """The program starts in a new folder that has the files `old` and `out`. Returns its output, and then `out`."""
    client, path = lab.client("client", "20ms"), script_file(lab, PREAMBLE + program)

    def outcome(name, launcher):
        return client.plain(f"""mkdir {PLACES[place]}/{name}; cd {PLACES[place]}/{name}; printf 'old text' >old; printf 12345 >out; {before}
            {{ cd $SHARE; {launcher} env -C $OLDPWD {PYTHON} {path}; }} {redirections}; cat $OLDPWD/out""",
                            env={"SHARE": client.mount, "LOCAL": lab.scratch}).output

    expected = outcome("waiting", "")
    assert outcome("running", RUN) == expected
    return expected


@pytest.mark.parametrize("place", PLACES)
def test_copy_file_range_takes_inherited_files(lab, place):
    assert compare(lab, place, """
attempt(os.copy_file_range, 3, 4, 3)
attempt(os.copy_file_range, os.open("old", os.O_RDONLY), 4, 4, 4)
attempt(os.copy_file_range, 3, os.open("new", os.O_WRONLY | os.O_CREAT), 9), print(open("new").read())
attempt(os.copy_file_range, 4, 4, 3, 0, 1)
attempt(os.copy_file_range, 4, 3, 1)
attempt(os.copy_file_range, 3, os.pipe()[1], 1, 0)
attempt(os.copy_file_range, os.open("/dev/zero", os.O_RDONLY), 4, 1)
attempt(os.copy_file_range, os.open(".", os.O_RDONLY), 4, 1)
""", "3<old 4<>out") == "3\n4\n5\n text\nEINVAL\nEBADF\nEINVAL\nEINVAL\nEISDIR\noldtext"


SENDFILE = f"{PYTHON} -c 'import os; os.sendfile(1, 0, None, 9)'"


@pytest.mark.parametrize("copier", ["cat", SENDFILE], ids=["cat", "sendfile"])
def test_a_copy_from_an_inherited_file_overwrites_no_siblings_write(lab, copier):
    client = lab.client("client", "60ms")
    script = f"for n in 3 4 5 6 7; do {{ {copier} <&$n & sleep 0.0$((n * 2 - 5)); echo two; wait; }} >out$n; done"
    client.plain(f'echo one >old; {RUN} bash -c "$SCRIPT" 3<old 4<old 5<old 6<old 7<old', env={"SCRIPT": script})
    assert [sorted((client.mount / f"out{n}").read_text().split()) for n in range(3, 8)] == [["one", "two"]] * 5


WRITERS = """
import os, sys, threading
call, sibling, size = sys.argv[1:]
out, line = os.open("out", os.O_WRONLY | os.O_CREAT), b"w" * int(size)
def copy():
    for _ in range(8):
        assert {"sendfile": lambda: os.sendfile(out, 3, 0, 4), "splice": lambda: os.splice(0, out, 4)}[call]() == 4
if sibling == "thread":
    (copier := threading.Thread(target=copy)).start()
    is_copying = copier.is_alive
else:
    os.fork() or (copy(), os._exit(0))
    is_copying = lambda: os.waitpid(-1, os.WNOHANG) == (0, 0)
written = 0
while is_copying():
    written += os.write(out, line) if written < 20 << 20 else 0
    threading.Event().wait(0.003)
print(written)
"""


@pytest.mark.parametrize("call", ["sendfile", "splice"])
@pytest.mark.parametrize("sibling, size", [("process", 3), ("thread", 3), ("process", 3 << 20)])
def test_a_copy_by_the_kernel_and_a_siblings_writes_through_one_descriptor_are_all_kept(lab, call, sibling, size):
    client = lab.client("client", "20ms")
    job = client.plain(f"printf cccc >old; printf %32s | tr ' ' c | {RUN} {PYTHON} {script_file(lab, WRITERS)} {call} {sibling} {size} 3<old")
    saved = (client.mount / "out").read_bytes()
    assert (saved.count(b"c"), len(saved)) == (32, 32 + int(job.output))


@pytest.mark.parametrize("place", PLACES)
def test_a_splice_waits_for_an_outsiders_pipe_only_where_linux_does(lab, place):
    """Nor does it keep others from the file meanwhile."""
    assert compare(lab, place, """
import signal, time
new = os.open("new", os.O_RDWR | os.O_CREAT)
attempt(os.splice, 3, new, 0), attempt(os.splice, 3, new, 1, flags=os.SPLICE_F_NONBLOCK), attempt(os.splice, 3, new, 1, flags=256)
attempt(os.splice, 3, new, 1, 0), attempt(os.splice, 3, new, 1, None, -1), attempt(os.splice, 3, os.open("old", os.O_RDONLY), 1)
attempt(os.splice, 3, os.open("old", os.O_WRONLY | os.O_APPEND), 1), attempt(os.splice, 3, os.open(".", os.O_RDONLY), 1)
def interrupt(*_): raise OSError(errno.EINTR, "")
signal.signal(signal.SIGALRM, interrupt), attempt(lambda: (signal.setitimer(signal.ITIMER_REAL, 0.3), os.splice(3, new, 1))), sys.stdout.flush()
os.fork() or (time.sleep(0.3), os.lseek(new, 0, os.SEEK_CUR), os.write(3, b"piped"), os._exit(0))
attempt(os.splice, 3, new, 9), os.wait(), attempt(os.splice, new, 3, 9, 1), print(os.read(3, 9), os.lseek(new, 0, os.SEEK_CUR))
""", "3<>$FIFO", "mkfifo ${FIFO:=$(mktemp -up $LOCAL)}").endswith("EINTR\n5\n4\nb'iped' 5\n12345")


@pytest.mark.parametrize("copier", ["cat", f'{PYTHON} -c "import os; os.sendfile(1, 0, None, 1 << 30)"'], ids=["cat", "sendfile"])
def test_what_follows_a_killed_copy_comes_after_the_bytes_that_it_has_copied(lab, copier):
    lab.client("centre").plain("{ echo FIRST; head -c 30M /dev/urandom; } >big")
    office = lab.client("office", "20ms", mbit=20)
    office.plain(f"{RUN} bash -c '{{ timeout -s KILL 2 {copier}; echo END; }} >out' <big")
    saved = (office.mount / "out").read_bytes()
    assert saved.endswith(b"END\n") and b"FIRST\n".startswith(saved[:-4][:6])


def test_a_stopped_cat_keeps_nobody_from_its_descriptor(lab):
    lab.client("centre").plain("head -c 30M /dev/urandom >big")
    script = "{ cat <&3 & sleep 0.7; kill -STOP $!; echo paused; kill -KILL $!; } >out"
    lab.client("office", "20ms", mbit=20).plain(f"timeout -s KILL 60 {RUN} bash -c '{script}' 3<big")


def test_copy_file_range_takes_an_inherited_file_to_a_descriptor_that_a_child_shares(lab):
    compare(lab, "share", """new = os.open("new", os.O_WRONLY | os.O_CREAT)
in_child(lambda: 0), attempt(os.copy_file_range, 3, new, 9)""", "3<old")


COPIES = """
reader, writer = os.pipe()
os.write(writer, b"p"), attempt(os.splice, reader, 4, 1)
attempt(os.sendfile, 4, os.open("old", os.O_RDONLY), 0, 1)
attempt(os.copy_file_range, os.open("old", os.O_RDONLY), 4, 1, 1)
again = os.open("/dev/fd/4", os.O_WRONLY | os.O_APPEND)
os.write(again, b"!")
"""


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("redirection, flags, expected", [("4>>out", "0", "1\n1\n1\npol45!"), ("4<>out", "os.O_APPEND", "EINVAL\nEINVAL\nEBADF\n12345!")],
                         ids=["cleared", "set"])
def test_a_copy_heeds_an_append_mode_that_another_process_has_changed(lab, place, redirection, flags, expected):
    assert compare(lab, place, f"in_child(lambda: fcntl.fcntl(4, fcntl.F_SETFL, {flags})), os.lseek(4, 0, 0)" + COPIES, redirection) == expected


def test_a_reopened_file_appends_though_its_original_no_longer_does(lab):
    assert compare(lab, "local disk", """os.lseek(4, 0, 0), in_child(lambda: fcntl.fcntl(4, fcntl.F_SETFL, 0))
os.write(os.open("/dev/fd/4", os.O_WRONLY | os.O_APPEND), b"!")""", "4>>out") == "12345!"


@pytest.mark.parametrize("call", ["os.sendfile(4, 3, 0, 3)", "os.copy_file_range(3, 4, 3)"])
def test_a_copy_to_an_inherited_file_is_saved_before_a_later_flag(lab, call):
    office, centre = lab.client("office", "200ms"), lab.client("centre")
    program = script_file(lab, f"import os; {call}; os.mkdir('flag'); print(flush=True); input()")
    job = office.start_plain(f"echo old >old; {RUN} {PYTHON} {program} 3<old 4>out", stdin=subprocess.PIPE)
    assert centre.plain("timeout 60 sh -c 'until [ -e flag ]; do sleep 0.01; done'; cat out").output == "old"
    job.tell(), job.finish()


@pytest.mark.parametrize("place", PLACES)
def test_reads_and_writes_take_every_flag_that_the_kernel_has(lab, place):
    assert "12345ab" in compare(lab, place, """
NOAPPEND = 0x20
file, log = os.open("out", os.O_RDWR), os.open("old", os.O_WRONLY | os.O_APPEND)
attempt(os.pwritev, file, [b"a"], 0, os.RWF_APPEND), print(os.lseek(file, 0, os.SEEK_CUR))
attempt(os.pwritev, file, [b"b"], -1, os.RWF_APPEND), print(os.lseek(file, 0, os.SEEK_CUR), os.pread(file, 9, 0))
attempt(os.pwritev, log, [b"N"], 0, NOAPPEND), attempt(os.pwritev, log, [b"?"], 0, 1 << 30), print(open("old").read())
attempt(os.pwritev, os.open("out", os.O_RDONLY), [b"c"], 0, os.RWF_APPEND)
os.mkdir(os.environ["SHARE"] + f"/more{os.getpid()}"), attempt(os.pwritev, 4, [b"d"], -1, os.RWF_APPEND)
attempt(os.preadv, file, [bytearray(3)], 0, os.RWF_NOWAIT)
reader, writer = os.pipe()
attempt(os.preadv, reader, [bytearray(3)], -1, os.RWF_NOWAIT), os.write(writer, b"xy")
attempt(os.preadv, reader, [bytearray(3)], -1, os.RWF_NOWAIT)
""", "4<>out")


def test_a_folder_can_be_locked_with_no_descriptor_left(lab):
    assert compare(lab, "share", """
folder = os.open(".", os.O_RDONLY)
resource.setrlimit(resource.RLIMIT_NOFILE, (folder + 1,) * 2)
attempt(fcntl.flock, folder, fcntl.LOCK_EX), attempt(fcntl.flock, folder, fcntl.LOCK_UN)""") == "None\nNone\n12345"


LINK = 'attempt(os.link, f"/proc/{}/fd/7", "new", src_dir_fd=os.open(".", os.O_PATH)), sys.stdout.flush()'


def test_a_file_can_be_linked_by_an_outsiders_descriptor(lab):
    assert compare(lab, "share", LINK.format("{os.environ['HOLDER']}") + '; print(open("new").read())', "7<&-",
                   "exec 7<old; sleep 60 >/dev/null & export HOLDER=$!; trap 'kill $!' EXIT") == "None\nold text\n12345"


def test_a_file_can_be_linked_by_the_descriptor_of_another_process_of_the_job(lab):
    """That process's table of descriptors is in its private memory, and the kernel has only a placeholder."""
    compare(lab, "share", f"""os.dup2(os.open("old", os.O_RDONLY), 7); in_child(lambda: ({LINK.format('{os.getppid()}')}))""")


RACE = """
import ctypes, errno, os, time
libc, ROUNDS, NOREPLACE = ctypes.CDLL(None, use_errno=True), 1500, 1
deep = "/".join(["d"] * 100)  # so that the second look takes a while
os.makedirs(deep)
for turn in range(ROUNDS):
    open(f"{turn}", "w").close()
start, child, errors = time.monotonic() + 0.2, os.fork(), set()
for turn in range(ROUNDS):
    while time.monotonic() < start + turn * 0.001 + bool(child) * (turn % 40 - 20) * 2e-6:
        pass
    if libc.renameat2(-100, b"%d" % turn, -100, f"{deep}/{turn}".encode(), NOREPLACE) < 0:
        errors.add(errno.errorcode[ctypes.get_errno()])
print(*errors, flush=True), child and os.wait()
"""


def test_the_loser_of_a_race_to_rename_finds_the_source_gone(lab):
    assert set(lab.client("client").run(f"{PYTHON} {script_file(lab, RACE)}").output.split()) == {"ENOENT"}


def test_df_shows_the_room_that_the_job_has_just_taken(lab):
    lab.volume("create", "small")
    ahead(f"quota set {lab.folder} small 4MiB")
    before, after = lab.client("client").run("stat -fc %a small; head -c 2M /dev/urandom >small/big; stat -fc %a small").output.split()
    assert int(after) < int(before)


def test_fstatfs_takes_a_new_file_of_another_volume(lab):
    lab.volume("create", "small")
    lab.client("client", "200ms").run(f"""{PYTHON} -c 'import os; os.fstatvfs(os.open("small/new", os.O_CREAT))'""")


SHARED_WITH_OUTSIDERS = {
    "an inherited folder's offset": ("ctypes.CDLL(None).syscall(217, 3, bytes(999), 999)\n"
                                     "print(open(f'/proc/{os.environ[\"HOLDER\"]}/fdinfo/3').readline() == 'pos:\\t0\\n')"),
    "a locked file that is sent": ("fcntl.flock(file := os.open('old', 0), fcntl.LOCK_EX); one, other = socket.socketpair()\n"
                                   "attempt(socket.send_fds, one, [b'x'], [file])"),
}


@pytest.mark.parametrize("case", SHARED_WITH_OUTSIDERS)
def test_a_job_does_as_the_mount_in_small_things(lab, case):
    compare(lab, "share", f"import ctypes, socket\n{SHARED_WITH_OUTSIDERS[case]}", before="exec 3<.; export HOLDER=$$")


def test_f_notify_and_leases_on_the_share_are_refused(lab):
    """The kernel does not know a job's descriptors there."""
    program = script_file(lab, """import ctypes, errno, fcntl, os
libc = ctypes.CDLL(None, use_errno=True)
for call in (lambda: libc.fcntl(os.open(".", 0), fcntl.F_NOTIFY, fcntl.DN_CREATE),
             lambda: libc.fcntl(os.open("file", os.O_CREAT), fcntl.F_SETLEASE, fcntl.F_RDLCK)):
    print(call(), errno.errorcode[ctypes.get_errno()])""")
    assert lab.client("client").run(f"{PYTHON} {program}").output == "-1 EINVAL\n-1 EINVAL\n"


@pytest.mark.parametrize("how", ["run", "plain"])
@pytest.mark.parametrize("asked", ["file", "folder"])
def test_fstatfs_shows_the_room_that_has_just_been_taken(lab, asked, how):
    lab.volume("create", "small")
    ahead(f"quota set {lab.folder} small 4MiB")
    program = script_file(lab, f"""import os
file, folder = os.open("small/big", os.O_WRONLY | os.O_CREAT), os.open("small", os.O_RDONLY)
for _ in range(3):
    before, _, _, after = os.fstatvfs({asked}), os.write(file, os.urandom(1 << 20)), os.fsync(file), os.fstatvfs({asked})
    assert after.f_bavail < before.f_bavail""")
    getattr(lab.client("client"), how)(f"{PYTHON} {program}")


@pytest.mark.known_bug("files4", race=True)
def test_an_outsider_finds_the_change_time_that_the_job_was_shown_in_its_temporary_folder(lab):
    output = lab.client("client", "200ms").run(": >guess; cd $TMPDIR; echo text >file; stat -c %z file; setpriv stat -c %z file").output
    assert len(set(output.splitlines())) == 1


def test_the_size_of_an_inherited_log_counts_a_line_that_comes_before_the_jobs(lab):
    log = lab.scratch / "log"
    program = script_file(lab, """import os
print(os.getpid(), flush=True), input(), os.mkdir("guess"), os.write(3, b"job\\n"), print(os.fstat(3).st_size)""")
    job = lab.client("client", "1s").start_plain(f"{RUN} {PYTHON} {program} 3>>{log}", stdin=subprocess.PIPE)
    job.read_line(), job.tell(), time.sleep(0.3)
    with open(log, "a") as outsider:
        outsider.write("outsider\n")
    assert int(job.finish().output) >= log.read_text().index("job\n") + 4
