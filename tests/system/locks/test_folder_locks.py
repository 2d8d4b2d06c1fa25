"""A flock on a folder of the plain mount, which the kernel grants without asking the daemon."""
import subprocess

import pytest
from harness import PYTHON, eventually
from harness.controls import trigger
from harness.own_disks import needs_root
from harness.rigs.file import script_file
from harness.rigs.folder_locks import hold
from harness.rigs.host import ALICE, BOB, Login
from harness.rigs.program import ASK, ask

TRY = '(fcntl := __import__("fcntl")).flock(9, fcntl.LOCK_{} | fcntl.LOCK_NB)'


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


def test_shared_locks_on_a_folder_are_shared_on_one_machine_and_take_turns_between_two(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    holder = hold(office.start_plain, "flock -s lock")
    assert not is_free(centre.plain) and not is_free(office.plain)
    assert is_free(office.plain, "-s") and is_free(office.run, "-s")
    waiter = centre.start_plain("flock -s lock echo next")
    holder.tell(), holder.finish()
    assert waiter.finish().output == "next\n"


def test_a_plain_program_joins_jobs_on_two_machines_that_share_a_folders_lock(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    ours, _ = hold(office.start, "flock -s lock"), hold(centre.start, "flock -n -s lock")
    program = office.start_plain(ASK, stdin=subprocess.PIPE)
    ask(program, 'os.dup2(os.open("lock", 0), 9)'), ours.tell(), ours.finish()
    assert ask(program, TRY.format("SH")) == "None" and ask(program, TRY.format("EX")) == "EAGAIN"


@pytest.mark.parametrize("way", ["plain", "run"])
def test_a_folder_that_is_only_open_keeps_no_colleague_waiting_and_nor_does_one_that_has_been_unlocked(lab, way):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    holder = office.start_plain("exec 9<lock; for step in -u -x -u; do flock $step 9; echo; read; done", stdin=subprocess.PIPE)
    colleague = getattr(centre, way)
    holder.read_line(), colleague("flock lock true")
    holder.tell(), holder.read_line()
    assert colleague("flock -s -w 3 lock echo free || :").output == ""
    holder.tell(), holder.read_line(), colleague("flock lock true")


def test_a_job_locks_a_folder_that_a_plain_program_has_open_and_then_hands_it_to_that_program(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    program = office.start_plain("exec 9<lock; echo; read; flock 9; echo held; read", stdin=subprocess.PIPE)
    program.read_line()
    job = hold(office.start, "flock -n lock")
    program.tell(), job.tell(), job.finish()
    assert program.read_line() == "held\n" and not is_free(centre.plain) and not is_free(centre.run)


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


@pytest.mark.parametrize("before", [":", "flock 9"])
def test_a_daemon_that_stops_frees_a_folder_that_is_only_open(lab, before):
    """A holder may go on working for a while, so its lock lasts for `lock_lease`."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    office.start_plain(f"exec 9<lock; {before}; echo; read", stdin=subprocess.PIPE).read_line()
    office.daemon("stop")
    assert is_free(centre.plain) == (before == ":")


@pytest.mark.known_bug("opener1", controls=["control"])
@trigger("shut out")
def test_a_folder_that_is_only_open_keeps_nobody_waiting_once_its_opener_is_shut_out(lab, case):
    """P42. The opener's daemon may neither ask the servers for waiters nor open the folder to stand in."""
    office, centre = lab.client("office", user=f"{ALICE}:{ALICE}"), lab.client("centre")
    centre.plain("chmod 755 .; mkdir -m 755 lock")
    office.start_plain("exec 9<lock; echo; read", stdin=subprocess.PIPE).read_line()
    centre.plain(f"chmod {755 if case == 'control' else 700} lock")
    assert centre.plain(f"flock -w {60 if case == 'control' else 8} lock echo free || :").output == "free\n"


@pytest.mark.parametrize("afterwards, outcome", [(":", "made"), ("flock 9", "fenced")])
def test_a_restart_fences_a_program_that_had_a_folder_open_only_once_it_locks_that(lab, afterwards, outcome):
    """A colleague has the lock, so the daemon has been holding the kernel's."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    hold(centre.start_plain, "flock lock")
    script = f"exec 9<lock; cd /; echo; read; {afterwards}; mkdir {office.mount}/new && echo made || echo fenced"
    program = office.start_plain(script, stdin=subprocess.PIPE)
    program.read_line(), office.daemon("stop"), office.daemon("start"), program.tell()
    assert program.finish().output == f"{outcome}\n"


@pytest.mark.lab(settings=['lock_lease = "2s"'])
@pytest.mark.parametrize("before, outcome", [(":", "made"), ("flock 9", "fenced")])
def test_a_long_outage_fences_the_holder_of_a_folders_lock_and_not_one_who_has_it_open(lab, before, outcome):
    """P43. Its log is open from before it locks. Whoever has let go can lock the folder again."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock")
    append = f"""import fcntl, os
log, lock = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_SYNC), os.open("lock", 0)
os.write(log, b"early")
if {before != ":"}: fcntl.flock(lock, fcntl.LOCK_EX)
print(flush=True), input()
try: os.write(log, b"late"), print("made", flush=True)
except OSError: print("fenced", flush=True)
fcntl.flock(lock, fcntl.LOCK_UN), input(), fcntl.flock(lock, fcntl.LOCK_EX), print(flush=True), input()"""
    program = office.start_plain(f"{PYTHON} {script_file(lab, append)}", stdin=subprocess.PIPE)
    program.read_line(), office.link("--cut"), centre.plain("flock lock true"), office.link("--heal"), program.tell()
    assert program.read_line() == f"{outcome}\n"
    eventually(lambda: not is_free(centre.plain))
    program.tell(), program.read_line()
    assert not is_free(centre.plain)


OPENS = {"control": 'os.open("lock", 0)',
         "as opendir opens it": 'os.open("lock", os.O_NONBLOCK | os.O_DIRECTORY)',
         "beside 300 others": '[os.open(f"other{n}", 0) for n in range(300)] and os.open("lock", 0)',
         "undumpable": '__import__("ctypes").CDLL(None).prctl(4, 0) or os.open("lock", 0)'}


def try_to_lock_beside_a_colleague(lab, opening, opens_first):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain("mkdir lock" + " other{0..299}" * ("300" in opening))
    program = centre.start_plain(ASK, stdin=subprocess.PIPE)
    steps = [lambda: hold(office.start_plain, "flock lock"), lambda: ask(program, f"os.dup2({OPENS[opening]}, 9)")]
    for step in reversed(steps) if opens_first else steps:
        step()
    return ask(program, TRY.format("EX"))


@pytest.mark.parametrize("opens_first", [True, False], ids=["opens first", "opens last"])
@pytest.mark.parametrize("opening", ["control", "beside 300 others", "undumpable"])
def test_flock_itself_refuses_a_folder_that_a_colleague_has_locked(lab, opening, opens_first):
    """P42."""
    assert try_to_lock_beside_a_colleague(lab, opening, opens_first) == "EAGAIN"


@pytest.mark.known_bug("known14", controls=["control"])
@trigger("as opendir opens it")
def test_flock_refuses_a_folder_that_was_opened_to_be_listed(lab, case):
    """P42. The daemon cannot tell that open from the one of `ls`: see journal/cannot-fix/known14.md."""
    assert try_to_lock_beside_a_colleague(lab, case, False) == "EAGAIN"


def test_a_folder_that_a_job_has_opened_is_locked_for_colleagues_too_by_its_plain_program(lab):
    office, centre = lab.client("office", settings=['plain_programs = ["flock"]']), lab.client("centre")
    centre.plain("mkdir lock")
    job = office.start("exec 9<lock; flock 9; echo; read", stdin=subprocess.PIPE)
    job.read_line()
    assert not is_free(centre.plain)
    job.tell(), job.finish(), centre.plain("flock lock true")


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
