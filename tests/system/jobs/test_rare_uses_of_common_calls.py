"""Rare uses of common calls, which must come out as they do outside a job."""
import os
import subprocess
import time

import pytest
from harness import BIN, PROGRAMS, PYTHON, ROOT, Job, local
from harness.stale import await_rest

CORNERS = f"{PYTHON} -u {PROGRAMS}/corners.py"


@pytest.mark.parametrize("case", [
    "long_read", "long_vectors", "locks_outlast_other_calls", "direct_write", "allocating_beside_a_writer",
    "reading_without_a_free_descriptor", "names_of_descriptors", "size_limit", "memory_limits",
    "copying_within_a_file", "reopening_a_pipe"])
def test_a_job_does_as_the_kernel_does(lab, case):
    client = lab.client("client", "20ms")
    for folder in "expected", "job":
        (lab.scratch / folder).mkdir()
    expected = local(f"{CORNERS} {case} .", lab.scratch / "expected").output
    job = client.run(f"{CORNERS} {case} .")
    assert job.output == expected and job.stats["rollbacks"] < 20
    assert client.run(f"{CORNERS} {case} {lab.scratch}/job").output == expected


@pytest.mark.parametrize("case", [
    "a_failed_upgrade_gives_up", "two_upgrade_at_once", "both_kinds_end_at_close", "a_mapping_keeps_it", "split_and_joined",
    "at_the_last_offset", "of_an_open_file", "names_its_holder"])
def test_a_lock_on_the_share_is_as_the_kernels(lab, case):
    client, script = lab.client("client", "4ms"), f"{PYTHON} -u {PROGRAMS}/locks.py {case}"
    expected = local(script, lab.scratch).output
    for chaos in "0", "20":
        assert client.run(f"mkdir {chaos}; cd {chaos}; {script}", "--chaos", chaos, timeout=60).output == expected


def test_the_mount_names_the_holder_of_a_lock(lab):
    """To F_GETLK, that is. The kernel itself hides it from F_OFD_GETLK."""
    script = f"{PYTHON} -u {PROGRAMS}/locks.py names_its_holder | sed -n 1~2p"
    assert lab.client("client").plain(script).output == local(script, lab.scratch).output


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose any group")
def test_new_files_get_the_group_of_their_process(lab):
    script = f"""{PYTHON} -c 'import os; os.mkdir("inherits"); os.chmod("inherits", 0o2777); os.setegid(77)
os.close(os.open("file", os.O_CREAT, 0o2755)); os.mkdir("folder"); os.symlink("x", "link"); os.mkdir("inherits/x")'
        stat -c '%n %g %a' file folder link inherits/x"""
    expected, client = local(script, lab.scratch).output, lab.client("client")
    assert client.run(script, "--chaos", "20").output == expected
    assert lab.client("other").plain("stat -c '%n %g %a' file folder link inherits/x").output == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can take any group")
@pytest.mark.lab(leases=False)
def test_a_process_that_goes_back_to_before_its_setgid_keeps_its_limits(lab):
    """P26. The supervisor may not read its limits, and used to give the checkpoint zeros for them."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("echo old >header"), office.run("cat header")
    (lab.scratch / "program").write_text("""import os, resource
print("ready", flush=True), input()
text = open("header").read()
os.setegid(77), input(), print(text.strip(), resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 0)""")
    job = office.start_plain(f"setpriv --bounding-set=-sys_resource {BIN}/ahead run -- {PYTHON} {lab.scratch}/program",
                             stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), centre.plain("echo new >header"), job.tell(), await_rest(job)
    office.link("--heal"), job.tell()
    assert job.finish().output == "new True\n"


def test_calls_that_cannot_apply_to_a_job_or_its_files_say_so(lab):
    job = lab.client("client").run(f"""{PYTHON} -c 'import ctypes, errno, os
libc, file = ctypes.CDLL(None, use_errno=True), os.open("file", os.O_CREAT)
print(libc.timerfd_gettime(file, bytes(32)), errno.errorcode[ctypes.get_errno()])
print(libc.setfsuid(77) == libc.setfsuid(77) == os.getuid())'""")
    assert job.output == "-1 EINVAL\nTrue\n"


def test_a_lock_is_not_lost_by_sending_its_descriptor(lab):
    send = f"""{PYTHON} -c 'import socket; ends = socket.socketpair(); socket.send_fds(ends[0], [b"x"], [3])'"""
    job = lab.client("client").run(f"exec 3>file; flock 3; {send}; flock -n file true || echo busy; exec 3>&-; flock -n file echo free")
    assert job.output == "busy\nfree\n"


def test_a_job_sees_the_size_of_the_file_that_its_output_goes_to(lab):
    log = lab.scratch / "log"
    lab.client("client", "20ms").plain(f"{BIN}/ahead run -- sh -c '[ -e absent ]; echo text; stat -c %s {log}; [ -e absent ]; wc -c <{log}' >{log}")
    assert log.read_text() == "text\n5\n7\n"


@pytest.mark.parametrize("where", ["share", "local disk"])
def test_an_inherited_folder_shows_the_jobs_changes(lab, where):
    client = lab.client("client", "20ms")
    folder = f"{client.mount if where == 'share' else lab.scratch}/folder"
    program = f"""import os
os.path.exists("absent"), os.close(os.open("{folder}/new", os.O_CREAT))
print(os.access("new", os.F_OK, dir_fd=3), os.listdir(3))"""
    assert client.plain(f"mkdir {folder}; {BIN}/ahead run -- {PYTHON} -c '{program}' 3<{folder}").output == "True ['new']\n"


@pytest.mark.parametrize("script", [
    "exec 3>file; RUN sh -c 'echo one >&3'; echo two >&3; cat file",
    "printf 0123456789 >file; { RUN printf ab; printf cd; } 1<>file; cat file",
    "echo first >file; RUN sh -c 'printf F >&3; echo last >&4' 3<>file 4>>file; cat file",
    "RUN sh -c 'echo text >file; [ -e /dev/fd/2 ] || exit 3' <&- >&- 2>&- || echo $?; cat file",
    "seq 3 >file; RUN sh -c 'read line; cat /dev/stdin; cat' <file",
    "ulimit -Sf 1000; RUN sh -c 'ulimit -f'"])
def test_a_job_takes_up_and_hands_back_what_it_inherits(lab, script):
    expected = local(script.replace("RUN", ""), lab.scratch).output
    assert lab.client("client", "20ms").plain(script.replace("RUN", f"{BIN}/ahead run --")).output == expected


def test_output_to_two_inherited_counters_is_kept_apart(lab):
    inner = 'import os; os.path.exists("absent"); [os.eventfd_write(fd, fd) for fd in (3, 4, 4)]'
    outer = f"""import os, sys
counters = [os.eventfd(0, os.EFD_NONBLOCK) for _ in range(2)]
os.spawnv(os.P_WAIT, "{BIN}/ahead", ["ahead", "run", "--", sys.executable, "-c", sys.argv[1]])
print(*map(os.eventfd_read, counters))"""
    assert lab.client("client", "20ms").plain(f"{PYTHON} -c '{outer}' '{inner}'").output == "3 8\n"


def test_a_parent_learns_the_pid_of_a_child_that_is_long_gone(lab):
    program = lab.scratch / "stopped_in_vfork"
    local(f"gcc {PROGRAMS}/stopped_in_vfork.c -o {program}")
    script = f"""{program} & parent=$!
until grep -q stopped /proc/$parent/status; do sleep 0.05; done
sleep 0.3; for _ in $(seq 20); do sleep 0.5 & done
kill -CONT $parent; wait"""
    assert lab.client("client").run(script).output == "its pid\n"


def test_threads_that_poll_as_their_process_ends_are_forgotten(lab):
    program = lab.scratch / "pollers_at_exit"
    local(f"g++ -std=c++20 -I{ROOT}/src {PROGRAMS}/pollers_at_exit.cc -o {program}")
    assert lab.client("client").run(str(program)).output == "forgotten\n"


def test_a_direct_write_that_ends_after_a_held_one_began_is_seen(lab):
    """An outsider holds up the child's write: its own has the file locked, and waits for bytes from a paused mount.
    The pauses only aim at that; any timing gives the same answer."""
    client, source, file = lab.client("client"), lab.client("source"), lab.scratch / "file"
    file.touch(), client.plain("echo >byte")
    outsider = lab.adopt(Job(f"""{PYTHON} -uc 'import mmap, os
distant = mmap.mmap(os.open("{source.mount}/byte", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
print(), input(), os.write(os.open("{file}", os.O_WRONLY), distant)'""", ".", stdin=subprocess.PIPE))
    job = client.start(f"""{PYTHON} -uc 'import os, time
file, (gate, opener) = os.open("{file}", os.O_RDWR), os.pipe()
os.path.exists("absent")
if not os.fork():
    os.read(gate, 1), os.pwrite(file, bytes(4096), 0), os._exit(0)
print(), input(), os.write(opener, b"x"), time.sleep(0.2)
os.path.exists("absent"), os.pwrite(file, b"x", 0), os.wait()
print(os.fstat(file).st_size)'""", stdin=subprocess.PIPE)
    outsider.read_line(), job.read_line(), source.daemon("pause"), outsider.tell(), time.sleep(0.3)
    client.link("--cut"), job.tell(), time.sleep(0.5)
    source.daemon("resume"), outsider.finish(), time.sleep(0.3)
    client.link("--heal")
    assert job.finish().output == "4096\n"
