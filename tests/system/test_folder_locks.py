"""A flock on a folder of the plain mount, which the kernel grants without asking the daemon."""
import subprocess

import pytest
from controls import trigger
from file_rig import script_file
from harness import PYTHON, eventually
from own_disks import needs_root
from test_found_by_history import ASK, ask
from test_shared_host import ALICE, BOB, Login


def hold(start, command):
    holder = start(f"{command} -c 'test -e lock; echo held; read x'", stdin=subprocess.PIPE)
    assert holder.read_line() == "held\n"
    return holder


def is_free(way, kind="-x"):
    return way(f"flock -n {kind} lock echo free || :").output == "free\n"


@trigger("two mounts", "a job and a mount", "a mount and a job")
def test_a_lock_on_a_folder_has_one_holder(lab, case):
    """P42. The control locks a file."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("touch lock" if case == "control" else "mkdir lock")
    holder = hold(office.start if case.startswith("a job") else office.start_plain, "flock lock")
    assert not is_free(centre.run if case.endswith("a job") else centre.plain)
    waiter = centre.start_plain("flock lock echo next")
    holder.tell(), holder.finish()
    assert waiter.finish().output == "next\n"


def test_shared_locks_on_a_folder_keep_out_only_an_exclusive_one(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    hold(office.start_plain, "flock -s lock")
    assert not is_free(centre.plain)
    hold(centre.start_plain, "flock -n -s lock")


def test_a_folder_that_is_only_open_is_free_and_so_is_one_that_has_been_unlocked(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    holder = office.start_plain("exec 9<lock; for step in -u -x -s -u; do flock $step 9; test -e lock; echo; read; done",
                                stdin=subprocess.PIPE)
    holder.read_line()
    assert is_free(centre.plain)
    holder.tell(), holder.read_line()
    assert not is_free(centre.plain, "-s")
    holder.tell(), holder.read_line()
    eventually(lambda: is_free(centre.plain, "-s"))
    assert not is_free(centre.plain)
    holder.tell(), holder.read_line()
    eventually(lambda: is_free(centre.plain))


COUNTER = """import fcntl, os
folder = os.open(".", os.O_RDONLY | os.O_DIRECTORY)
print(flush=True), input()
for _ in range(15):
    fcntl.flock(folder, fcntl.LOCK_EX)
    with open("count") as file: count = int(file.read())
    with open("count", "w") as file: file.write(str(count + 1))
    fcntl.flock(folder, fcntl.LOCK_UN)"""


@pytest.mark.parametrize("opens", ["once", "each time"])
def test_no_update_under_a_folders_lock_is_lost(lab, opens):
    clients = [lab.client("office", rtt="5ms"), lab.client("centre")]
    clients[0].plain("echo 0 >count")
    script = {"once": f"{PYTHON} {script_file(lab, COUNTER)}",
              "each time": "echo; read; for _ in {1..15}; do flock . -c 'read n <count; echo $((n + 1)) >count'; done"}[opens]
    workers = [client.start_plain(script, stdin=subprocess.PIPE) for client in 2 * clients]
    for step in "read_line", "tell", "finish":
        for worker in workers:
            getattr(worker, step)()
    assert int(clients[1].plain("cat count").output) == 60


def test_a_folder_stays_locked_when_its_taker_leaves_it_to_a_child(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    holder = office.start_plain("exec 9<lock 8<&0; flock 9; test -e lock; read -u 8 &", stdin=subprocess.PIPE)
    holder.process.wait()
    assert not is_free(office.plain) and not is_free(centre.plain)
    holder.tell(), holder.finish()
    eventually(lambda: is_free(centre.plain))


@pytest.mark.parametrize("before", [":", "flock 9", "flock 9; test -e lock"])
@pytest.mark.parametrize("within", [":", "flock 9"])
def test_a_job_works_under_the_lock_on_a_folder_that_it_inherits(lab, before, within):
    office = lab.client("office")
    office.plain("mkdir lock")
    wrapper = ["bash", "-c", f'exec 9<lock; {before}; "$@" && cat file', "-"]
    assert office.run(f"{within}; echo text >file; setpriv cat file", wrapper=wrapper).output == "text\n" * 2


def test_the_holder_of_a_folders_lock_is_fenced_by_a_restart_of_its_daemon(lab):
    office = lab.client("office")
    office.plain("mkdir lock")
    holder = office.start_plain(f"exec 9<lock; flock 9; test -e lock; cd /; echo; read; mkdir {office.mount}/new || echo fenced",
                                stdin=subprocess.PIPE)
    holder.read_line(), office.daemon("stop"), office.daemon("start"), holder.tell()
    assert holder.finish().output == "fenced\n"


@pytest.mark.known_bug("known14", controls=["control"])
@trigger("it was open before", "as opendir opens it")
def test_flock_itself_refuses_a_folder_that_a_colleague_has_locked(lab, case):
    """P42."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    program = centre.start_plain(ASK, stdin=subprocess.PIPE)
    steps = [lambda: hold(office.start_plain, "flock lock"),
             lambda: ask(program, f'os.dup2(os.open("lock", {"os.O_NONBLOCK" if "opendir" in case else 0}), 9)')]
    for step in reversed(steps) if "before" in case else steps:
        step()
    assert ask(program, '(fcntl := __import__("fcntl")).flock(9, fcntl.LOCK_EX | fcntl.LOCK_NB)') == "EAGAIN"


@pytest.mark.parametrize("settings, command", [(["read_only = true"], "ls"), ([], "rmdir lock; mkdir lock; ls")],
                         ids=["read-only", "removed"])
def test_the_holder_of_a_folder_that_it_cannot_change_or_has_removed_goes_on(lab, settings, command):
    lab.client("centre").plain("mkdir lock")
    assert lab.client("office", settings=settings).plain(f"flock lock -c '{command}'").output == "lock\n"


def test_a_daemon_stops_while_its_programs_wait_for_a_colleagues_lock_on_a_folder(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    hold(office.start_plain, "flock lock")
    waiter = centre.start_plain("exec 9<lock; echo; flock 9; mkdir entered")
    waiter.read_line(), centre.daemon("stop"), waiter.finish(1)
    assert "stuck" not in lab.logs()["centre"] and office.plain("ls").output == "lock\n"


@needs_root
def test_users_of_a_shared_host_and_a_colleague_lose_no_update_under_a_folders_lock(lab):
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 777 .; mkdir lock; echo 0 >count; chmod 666 count")
    host = lab.shared_host("farm")
    script = "for _ in {1..15}; do flock lock -c 'read n <count; echo $((n + 1)) >count'; done"
    for worker in [Login(host, ALICE).start(script), Login(host, BOB).start(script), centre.start_plain(script)]:
        worker.finish()
    assert int(centre.plain("cat count").output) == 45
