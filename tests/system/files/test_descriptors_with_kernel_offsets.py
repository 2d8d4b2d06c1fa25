"""Files of the share that a job has inherited, handed over or received, so that the kernel keeps their offsets."""
import subprocess

import pytest
from harness import PYTHON, ahead
from harness.rigs.file import RUN, in_own_mounts, script_file


def warm_client(lab, rtt):
    """Until a client has heard how much room the share has, its jobs leave all such writes to the kernel."""
    client = lab.client("office", rtt)
    client.run("mkdir warm"), client.run("rmdir warm")
    return client


APPENDER = """import fcntl, os, sys
how, size = sys.argv[1], int(sys.argv[2])
if how == "mode": fcntl.fcntl(1, fcntl.F_SETFL, os.O_APPEND)
os.write(1, b"a" * 5000)
last = 3 if how == "twice" else 1
os.write(last, b"b" * size), os.fsync(last)
fcntl.fcntl(1, fcntl.F_SETFL, 0) if how == "mode" else os.ftruncate(last, os.lseek(last, 0, os.SEEK_CUR))
"""


@pytest.mark.parametrize("how, size, redirection",
                         [("once", 1200000, ">>log"), ("twice", 10, ">>log 3>>log"), ("mode", 1200000, ">log")])
def test_the_offset_after_an_append_counts_the_jobs_earlier_appends(lab, how, size, redirection):
    appender = script_file(lab, APPENDER)
    warm_client(lab, "20ms").plain(f"{{ {RUN} {PYTHON} {appender} {how} {size}; echo done; }} {redirection}")
    assert (lab.client("centre").mount / "log").read_bytes() == b"a" * 5000 + b"b" * size + b"done\n"


def test_the_offset_after_an_outsiders_append_counts_the_jobs(lab):
    tell = f"{PYTHON} -c 'import os; os.write(3, b\"b\"); print(os.lseek(3, 0, os.SEEK_CUR))'"
    assert warm_client(lab, "20ms").plain(f"exec 3>>log; {RUN} sh -c 'printf aaaa >&3'; {tell}").output == "5\n"


WRITER = """import os, sys, time
letter, count, size, pause = sys.argv[1].encode(), *map(float, sys.argv[2:])
for _ in range(int(count)):
    os.access("header", os.F_OK), os.write(1, letter * int(size) + b"\\n"), time.sleep(pause)
"""
RACES = {"local log": "{run} sh -c '{writer} a 60 100000 0.005 >&3' 3>>{log} & (cd /; {writer} b 8000 5 0.00005 >>{log}); wait",
         "share": "{run} bash -c '{{ {writer} a 60 100000 0.001 & (cd /; setpriv {writer} b 300 5 0.001); wait; }} >log'"
                  "; cp log {log}"}


@pytest.mark.lab(leases=False)  # only a job with an open guess holds its writes
@pytest.mark.parametrize("race", RACES)
def test_nobody_writes_into_the_middle_of_a_long_held_write(lab, race):
    log = lab.scratch / "log"
    script = RACES[race].format(run=RUN, writer=f"{PYTHON} {script_file(lab, WRITER)}", log=log)
    warm_client(lab, "40ms").plain(f": >header; {script}")
    assert set(log.read_bytes().splitlines()) == {b"a" * 100000, b"b" * 5}


def run_with_two_descriptors(lab, program):
    script = script_file(lab, f"import fcntl, os\n{program}")
    return warm_client(lab, "60ms").plain(f"echo old >file; {RUN} {PYTHON} {script} 3<>file 4<file").output


def test_fstat_of_one_inherited_descriptor_shows_a_write_through_another(lab):
    assert run_with_two_descriptors(lab, 'os.stat("."), os.write(3, b"x" * 100), print(os.fstat(4).st_size)') == "100\n"


def test_a_process_is_one_owner_of_fcntl_locks_whichever_descriptors_it_uses(lab):
    assert run_with_two_descriptors(lab, """
def is_free():
    return not os.waitpid(os.fork() or os._exit(fcntl.fcntl(3, fcntl.F_GETLK, b"\\1" + bytes(31))[0] != fcntl.F_UNLCK), 0)[1]
fcntl.lockf(os.open("file", os.O_RDWR), fcntl.LOCK_SH), fcntl.lockf(3, fcntl.LOCK_EX | fcntl.LOCK_NB)
print(is_free(), flush=True), os.close(4), print(is_free())""") == "False\nTrue\n"


HOLDER = """import fcntl, os, subprocess, sys
def start_plain_program():
    subprocess.run(["setpriv", "true"], close_fds=False, check=True)
def opened():
    os.set_inheritable(file := os.open("file", os.O_RDWR), True)
    return file
locked = 3 if sys.argv[1] == "inherited" else opened()
if sys.argv[1] == "handed over": start_plain_program()
if sys.argv[1] == "received":
    import socket
    one, other = socket.socketpair()
    socket.send_fds(one, [b"x"], [locked])
    locked = socket.recv_fds(other, 1, 1)[1][0]
other = opened()
fcntl.lockf(locked, fcntl.LOCK_EX), start_plain_program(), os.fstat(other), print(flush=True), input()
"""
TRY_RANGE = f"""{PYTHON} -c 'import fcntl; fcntl.lockf(open("file", "a"), fcntl.LOCK_EX | fcntl.LOCK_NB)' 2>/dev/null"""


@pytest.mark.parametrize("place", ["share", "local disk"])
@pytest.mark.parametrize("through", ["inherited", "handed over", "received", "its own"])
def test_an_fcntl_lock_is_kept_when_another_descriptor_of_its_file_is_handed_over(lab, through, place):
    office, centre, go = lab.client("office", "20ms"), lab.client("centre"), f"cd {lab.scratch}; " * (place != "share")
    centre.plain(f"{go}: >file")
    inherited = f"3<>{'' if place == 'share' else f'{lab.scratch}/'}file" * (through == "inherited")
    command = f'{go}exec {PYTHON} {script_file(lab, HOLDER)} "{through}"'
    holder = office.start_plain(f"{RUN} sh -c '{command}' {inherited}", stdin=subprocess.PIPE)
    assert holder.read_line() == "\n", holder.errors
    centre.plain(go + TRY_RANGE, status=1)
    holder.tell(), holder.finish()
    centre.plain(go + TRY_RANGE)


def test_a_lock_through_an_inherited_descriptor_shows_what_the_last_holder_wrote(lab):
    office, centre = lab.client("office", "60ms"), lab.client("centre")
    program = script_file(lab, """import fcntl, os
print(os.pread(3, 9, 0), flush=True), input(), fcntl.lockf(3, fcntl.LOCK_SH), print(os.fstat(3).st_size, os.pread(3, 9, 0))""")
    job = office.start_plain(f"printf old >file; {RUN} {PYTHON} {program} 3<file", stdin=subprocess.PIPE)
    assert job.read_line() == "b'old'\n"
    centre.plain("printf newer 1<>file")
    job.tell()
    assert job.finish().output == "5 b'newer'\n"


LOCKS = {"flock": "lambda how: fcntl.flock(9, how)", "fcntl": "lambda how: fcntl.lockf(9, how)",
         "OFD": "lambda how: fcntl.fcntl(9, fcntl.F_OFD_SETLK, bytes([1 + (how == fcntl.LOCK_UN)]) + bytes(31))"}


@pytest.mark.parametrize("flags", [(), ("--chaos", "0.3")], ids=["calm", "chaos"])
@pytest.mark.parametrize("kind", LOCKS)
def test_a_plain_program_owns_the_lock_that_it_is_started_with(lab, kind, flags):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    program = script_file(lab, f"""import fcntl, os, sys
lock = {LOCKS[kind]}
if len(sys.argv) == 1:
    os.dup2(os.open("file", os.O_RDWR | os.O_CREAT), 9, True), os.closerange(3, 9)
    lock(fcntl.LOCK_EX), os.write(9, b"one "), os.execvp("setpriv", ["setpriv", sys.executable, __file__, "plain"])
lock(fcntl.LOCK_EX | fcntl.LOCK_NB), os.write(9, b"two"), print(flush=True), input()
lock(fcntl.LOCK_UN), print(flush=True), input()""")
    job = office.start(f"{PYTHON} {program}", *flags, stdin=subprocess.PIPE)
    attempt = "flock -n file true" if kind == "flock" else TRY_RANGE
    assert job.read_line() == "\n", job.errors
    centre.plain(attempt, status=1)
    job.tell(), job.read_line()
    assert centre.plain(f"{attempt}; cat file").output == "one two"
    job.tell(), job.finish()


def test_a_waiting_colleague_never_gets_a_lock_in_the_middle_of_its_hand_over(lab):
    office, centre = lab.client("office", "10ms"), lab.client("centre")
    centre.plain(": >lock; : >log")
    colleague = centre.start_plain("until [ -e done ]; do flock lock sh -c 'echo - >>log'; done")
    office.run("for n in $(seq 10); do (flock 9; echo begin >>log; setpriv true; echo end >>log) 9<lock; done; : >done")
    colleague.finish()
    assert centre.plain("cat log").output.count("begin\nend\n") == 10


def test_a_lock_ends_with_the_last_close_of_a_file_that_the_job_has_written_since_its_hand_over(lab):
    script = "for n in $(seq 20); do { flock -n 1; setpriv true; : >guess; echo $n; } >log; flock -n log true; done"
    lab.client("office", "10ms").run(script)


def test_a_plain_program_ends_a_lock_by_closing_its_last_descriptor(lab):
    lab.client("office", "10ms").run("exec 9>lock; flock 9; exec setpriv sh -c 'exec 9>&-; flock -n lock true'")


def test_a_folder_keeps_one_offset_with_a_plain_program(lab):
    names = script_file(lab, "import ctypes; print(ctypes.CDLL(None).syscall(217, 3, bytes(999), 999) > 0)")
    assert lab.client("office", "10ms").run(f"""mkdir folder; exec 3<folder
        setpriv {PYTHON} {names}; {PYTHON} {names}
        flock 3; flock -n folder true || echo busy; : >/dev/fd/3/new
        ls folder""").output.split() == ["True", "False", "busy", "new"]


def test_a_partly_listed_folder_keeps_one_offset_with_a_plain_program(lab):
    one_name = script_file(lab, "import ctypes; print(ctypes.CDLL(None).syscall(217, 3, bytes(24), 24) > 0)")
    script = f"mkdir folder; exec 3<folder; {PYTHON} {one_name}; for n in 1 2; do setpriv {PYTHON} {one_name}; done"
    assert lab.client("office", "10ms").run(f"{script}; {PYTHON} {one_name}").output.split() == ["True", "True", "False", "False"]


def test_a_job_and_a_plain_program_that_take_turns_at_a_folder_get_each_name_once(lab):
    one_name = script_file(lab, """import ctypes
entry = ctypes.create_string_buffer(24)
if ctypes.CDLL(None).syscall(217, 3, entry, 24) > 0: print(entry.raw[19:].split(b"\\0")[0].decode())""")
    job = lab.client("office", "10ms").run(f"""mkdir folder; for n in $(seq 12); do : >folder/$n; done; exec 3<folder
        for n in $(seq 7); do {PYTHON} {one_name}; done
        for n in $(seq 5); do setpriv {PYTHON} {one_name}; {PYTHON} {one_name}; done""")
    assert sorted(job.output.split()) == sorted([".", "..", *map(str, range(1, 13))])


def test_a_received_file_brings_its_lock_along(lab):
    program = script_file(lab, """import fcntl, os, socket, subprocess
is_free = lambda: print(subprocess.call(["flock", "-n", "file", "true"]) == 0, flush=True)
one, other = socket.socketpair()
fcntl.flock(file := os.open("file", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
socket.send_fds(one, [b"x"], [file]), os.close(file), is_free()
fcntl.flock(socket.recv_fds(other, 1, 1)[1][0], fcntl.LOCK_UN), is_free()""")
    assert lab.client("office", "10ms").run(f"{PYTHON} {program}").output == "False\nTrue\n"


def test_a_writer_that_is_stopped_keeps_nobody_from_a_local_file_and_stays_stopped(lab):
    program = script_file(lab, """import os, signal, time
out = os.open("out", os.O_RDWR | os.O_CREAT)
if not (child := os.fork()):
    while True: os.write(out, b"w" * (2 << 20)), os.lseek(out, 0, os.SEEK_SET)
for _ in range(10):
    time.sleep(0.02), os.kill(child, signal.SIGSTOP), os.waitpid(child, os.WUNTRACED), os.write(out, b"paused")
    offset, _ = os.lseek(out, 0, os.SEEK_CUR), time.sleep(0.05)
    assert os.lseek(out, 0, os.SEEK_CUR) == offset and os.pread(out, 6, offset - 6) == b"paused"
    os.kill(child, signal.SIGCONT)
os.kill(child, signal.SIGKILL)""")
    lab.client("office").run(f"cd {lab.scratch}; {PYTHON} {program}", timeout=60)


@pytest.mark.parametrize("lock", ["its own", "handed over", "inherited"])
def test_an_unlock_saves_the_stores_to_another_files_mapping_whoever_keeps_the_lock(lab, lock):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.plain(": >lock; printf old >data")
    program = script_file(lab, """import fcntl, mmap, os, subprocess, sys
lock = 3 if sys.argv[1] == "inherited" else os.open("lock", os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_EX)
if sys.argv[1] == "handed over": subprocess.run(["setpriv", "true"], pass_fds=[lock], check=True)
pages = mmap.mmap(os.open("data", os.O_RDWR), 3)
pages.resize(mmap.PAGESIZE + 1), print(flush=True), input()  # The kernel has the mapping from then on.
pages[:3] = b"new"
fcntl.flock(lock, fcntl.LOCK_UN), input()""")
    job = office.start_plain(f"{RUN} {PYTHON} {program} '{lock}' 3<>lock", stdin=subprocess.PIPE)
    assert job.read_line() == "\n", job.errors
    job.tell()
    assert centre.plain("flock lock head -c 3 data").output == "new"
    job.tell(), job.finish()


@pytest.mark.parametrize("how", ["plain", "run"])
def test_a_splice_that_cannot_write_leaves_its_bytes_in_an_outsiders_pipe(lab, how):
    program = script_file(lab, """import os, resource
out = os.open("out", os.O_WRONLY | os.O_CREAT)
os.fork() or os._exit(0), os.wait(), resource.setrlimit(resource.RLIMIT_FSIZE, (2, 2))
print(os.splice(0, out, 6), os.read(0, 6))""")
    assert lab.client("office").plain(f"printf abcdef | {RUN * (how == 'run')} {PYTHON} {program}").output == "2 b'cdef'\n"


@pytest.mark.parametrize("how", ["plain", "run"])
def test_a_splice_to_a_full_local_disk_leaves_its_bytes_in_an_outsiders_pipe(lab, how):
    small = lab.scratch / "small"
    program = script_file(lab, f"""import os
out = os.open("{small}/out", os.O_WRONLY)
os.fork() or os._exit(0), os.wait()
try: os.splice(0, out, 6)
except OSError as error: print(error.strerror, os.read(0, 6))""")
    job = in_own_mounts(lab.client("office"), f"""mkdir {small}; mount -t tmpfs -o size=4k none {small}
        echo >{small}/full; : >{small}/out
        printf abcdef | {RUN * (how == 'run')} {PYTHON} {program}""")
    assert job.output == "No space left on device b'abcdef'\n"


SPLICE_TARGETS = {"shared": 'os.open("out", os.O_WRONLY | os.O_SYNC); os.fork() or os._exit(0), os.wait()',
                  "shared, not synced": 'os.open("out", os.O_WRONLY); os.fork() or os._exit(0), os.wait()',
                  "its own": 'os.open("out", os.O_WRONLY)', "inherited": "3"}


@pytest.mark.parametrize("how, target", [("plain", "shared")] + [("run", target) for target in SPLICE_TARGETS])
def test_a_splice_to_a_full_share_leaves_its_bytes_in_an_outsiders_pipe(lab, how, target):
    office = lab.client("office")
    office.plain("head -c 2M /dev/urandom >full; : >out"), ahead(f"quota set {lab.folder} / 1MiB")
    program = script_file(lab, f"""import os
out = {SPLICE_TARGETS[target]}
try: os.splice(0, out, 40000)
except OSError as error: print(error.strerror, len(os.read(0, 40000)), os.lseek(out, 0, os.SEEK_CUR))""")
    source = "dd if=full bs=40000 count=1 status=none"
    assert office.plain(f"{source} | {RUN * (how == 'run')} {PYTHON} {program} 3<>out").output == "Disk quota exceeded 40000 0\n"


def test_splices_of_two_readers_of_an_outsiders_pipe_take_each_byte_once(lab):
    office = lab.client("office", "4ms")
    program = script_file(lab, """import os
out, child = os.open("out", os.O_WRONLY | os.O_CREAT), os.fork()
while os.splice(0, out, 4): pass
child and os.wait()""")
    job = office.plain(f"seq 100 139 | {RUN} {PYTHON} {program}; sort out")
    assert job.output.split() == [str(number) for number in range(100, 140)]


def test_a_splice_from_an_outsiders_pipe_takes_its_place_among_a_siblings_stores_to_that_file(lab):
    """The sibling makes no call, which would have its stores written."""
    program = script_file(lab, """import mmap, os
out = os.open("out", os.O_RDWR | os.O_CREAT)
os.pwrite(out, b"." * 8, 0)
mapped, turn = mmap.mmap(out, 8), mmap.mmap(-1, 1)
if os.fork() == 0:
    os.system("setpriv true")  # which waits until all is saved
    mapped[:], turn[0] = b"01234567", 1
    while turn[0] == 1: pass
    mapped[1:2] = b"1"
    print(mapped[:].decode(), flush=True), os._exit(0)
while turn[0] == 0: pass
os.splice(0, out, 6)
turn[0] = 2
os.wait()""")
    job = lab.client("office", "4ms").plain(f"printf abcdef | {RUN} {PYTHON} {program}; cat out")
    assert job.output.split() == ["a1cdef67"] * 2


def test_a_splice_to_an_inherited_file_that_the_user_may_no_longer_open_leaves_its_bytes_in_the_pipe(lab):
    owner, office = lab.client("owner", user="0:0"), lab.client("office", "60ms", user="1001:1001")
    owner.plain(": >out; chmod 666 out")
    program = script_file(lab, """import os
try: os.splice(0, 3, 6)
except OSError as error: print(error.strerror, os.read(0, 6), os.lseek(3, 0, os.SEEK_CUR))""")
    job = office.plain(f"exec 3>out; chmod 644 {owner.mount}/out; printf abcdef | {RUN} {PYTHON} {program}")
    assert job.output == "Permission denied b'abcdef' 0\n"
