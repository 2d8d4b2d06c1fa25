"""What the users of a shared host have in common in the kernel, which asks the daemon nothing about it."""
import os
import subprocess
from pathlib import Path

import pytest
from harness import PYTHON, eventually
from harness.rigs import host_kernel as host_kernel_rig
from harness.rigs.host import ALICE, ANSWER, BOB, EVE, TEAM, Login, session
from harness.rigs.mount import hear_late_of_closes

host = host_kernel_rig.host
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


def test_users_who_run_one_program_all_keep_its_name(host):
    Login(host, ALICE).plain("mkdir tools; cp /bin/cat tools/cat; chmod 777 tools/cat")
    running = [Login(host, uid).start("exec tools/cat", stdin=subprocess.PIPE) for uid in (ALICE, BOB)]
    for program in running:
        program.tell("ready\n"), program.read_line()
    assert "Text file busy" in Login(host, EVE).plain("ls -l tools; cksum tools/cat; echo >>tools/cat", status=1).errors
    assert [os.readlink(f"/proc/{program.process.pid}/exe") for program in running] == [f"{host.mount}/tools/cat"] * 2
    for program in running:
        program.finish()
    Login(host, EVE).plain("cp /bin/echo tools/cat")
    assert Login(host, BOB).plain("tools/cat new; cp /bin/true tools/cat; tools/cat newer").output == "new\n"


@pytest.mark.unsanitized
def test_a_program_that_is_run_before_the_daemon_hears_of_its_writers_close_keeps_its_name(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 ."), hear_late_of_closes(lab)
    host = lab.shared_host("farm")
    source = """import os; file = os.open("cat", os.O_WRONLY | os.O_CREAT)
os.write(file, open("/bin/cat", "rb").read()), os.close(file), os.execl("cat", "cat")"""
    program = Login(host, ALICE).start(f"exec {PYTHON} -c '{source}'", stdin=subprocess.PIPE)
    program.tell(), program.read_line(), Login(host, BOB).plain("./cat")
    assert os.readlink(f"/proc/{program.process.pid}/exe") == f"{host.mount}/cat"


def test_a_socket_and_a_fifo_join_those_whom_their_modes_admit(host):
    alice, bob, eve = session(host, ALICE, TEAM), session(host, BOB, TEAM), session(host, EVE)
    alice("(door := listen('door')), os.mkfifo('pipe'), (pipe := os.open('pipe', os.O_RDWR | os.O_NONBLOCK))")
    alice(f"[(os.chown(name, -1, {TEAM}), os.chmod(name, 0o660)) for name in ('door', 'pipe')], os.write(pipe, b'secret ')")
    assert [eve("connect('door')"), eve("os.open('pipe', os.O_WRONLY)"), eve("os.open('pipe', os.O_RDONLY)")] == ["EACCES"] * 3
    assert eve("connect(hold('door'))") == "EACCES"
    assert eve("os.read(os.open(hold('pipe'), os.O_RDWR | os.O_NONBLOCK), 99)") == "EACCES"
    assert eve("oct(os.stat('pipe').st_mode)") == "0o10660"
    assert bob("connect('door'), os.write(os.open('pipe', os.O_WRONLY), b'hello')") == "(None, 5)"
    assert alice("os.read(pipe, 99)") == "b'secret hello'"
    Login(host, BOB, TEAM).run("echo -n again >pipe")
    assert alice("os.read(pipe, 99)") == "b'again'"


@pytest.mark.parametrize("lock", ["fcntl.flock(os.open('team', 0), {})", "fcntl.flock(os.open('team/file', os.O_RDWR), {})",
                                  "fcntl.lockf(os.open('team/file', os.O_RDWR), {})"])
def test_users_exclude_each_other_with_locks(host, lock):
    Login(host, ALICE, TEAM).plain("umask 007; touch team/file")
    take = lock.format("fcntl.LOCK_EX | fcntl.LOCK_NB")
    alice, bob = session(host, ALICE, TEAM), session(host, BOB, TEAM)
    assert [alice(take), bob(take)] == ["None", "EAGAIN"]


def test_a_closed_folder_cannot_be_watched_by_any_way_round(host):
    number = Login(host, ALICE).plain("mkdir -m 700 home; mkdir -m 711 hall; mkdir hall/open; stat -c %i home").output.strip()
    alice, eve = session(host, ALICE), session(host, EVE)
    alice("os.chdir('home')")
    for path in ["'home'", "'home/.'", "hold('home')", "hold('home/../home/')", f"'.ahead-inodes/{number}'", "'hall'"]:
        assert eve(f"watch({path})") == "EACCES", path
    assert eve("oct(os.stat('home').st_mode), sorted(os.listdir())") == "('0o40700', ['hall', 'home', 'team'])"
    eve("(watcher := watch('hall/open'))")
    alice("os.mkdir('../hall/open/news')")
    assert "news" in eve("os.read(watcher, 999)")
    eventually(lambda: alice("os.getcwd()") == f"{host.mount}/home")


def test_one_users_refusal_hides_no_change_from_a_watch(host):
    Login(host, ALICE).plain("mkdir -m 711 hall; mkdir hall/open")
    alice, eve = session(host, ALICE), session(host, EVE)
    eve("(watcher := watch('hall/open'))")
    host.link("--rtt=20ms")
    for number in range(20):
        assert eve("watch('hall')") == "EACCES"
        assert alice(f"os.mkdir('hall/open/news{number}')") == "None"
        assert f"news{number}" in eve("os.read(watcher, 999)")


def test_users_who_take_turns_at_one_file_all_succeed(host):
    Login(host, ALICE).plain("mkdir -m 777 common; echo text >common/file; cp /bin/true common/true; install -m 666 /dev/null common/log")
    script = "for n in $(seq 60); do test $(cat common/file) = text; common/true; echo $n >>common/log; ln common/log common/$$; rm common/$$; done"
    for job in [Login(host, ALICE + n).start(script) for n in range(4)]:
        job.finish()
    assert Login(host, BOB).plain("wc -l <common/log").output == "240\n"


@pytest.mark.parametrize("look", ["os.access('tool', os.X_OK)", "os.chmod('tool', 0o755)"])
def test_a_look_by_somebody_who_has_an_older_version_open_does_not_cut_a_running_program_short(host, look):
    Login(host, BOB).plain("cp /bin/true tool; chmod 777 tool")
    bob = session(host, BOB)
    bob("os.open('tool', os.O_RDONLY)")
    Login(host, ALICE).plain("cp /bin/bash tool")
    program = Login(host, ALICE).start("exec ./tool -c 'echo; read; echo alive'", stdin=subprocess.PIPE)
    program.read_line()
    assert bob(look) in ("True", "None")
    program.tell()
    assert program.finish().output == "alive\n"


def test_a_script_that_others_keep_running_is_never_stale_to_a_writer(host):
    Login(host, ALICE).plain("echo '#!/bin/true' >script; chmod 777 script")
    runners = [Login(host, uid).start("echo; until [ -e enough ]; do ./script || :; done") for uid in (ALICE, EVE)]
    for runner in runners:
        runner.read_line()
    bob = session(host, BOB)
    assert {bob("os.close(os.open('script', os.O_RDWR))") for _ in range(500)} <= {"None", "ETXTBSY"}
    bob("open('enough', 'w').close()")
    for runner in runners:
        runner.finish()


MAP_COUNTER = "(view := mmap.mmap(counter := os.open('counter', os.O_RDWR), 0))[:]"


@pytest.mark.parametrize("lock", ["fcntl.flock(counter, {})", "fcntl.lockf(counter, {})", "fcntl.flock(lock, {})"])
def test_users_hand_a_mapping_over_with_a_lock(host, lock):
    Login(host, ALICE).plain("umask 0; truncate -s 1 counter lock")
    alice, bob = session(host, ALICE), session(host, BOB)
    for user in alice, bob:
        user(f"{MAP_COUNTER}, (lock := os.open('lock', 0))")

    def count(user, then="None"):
        user(lock.format("fcntl.LOCK_EX"))
        counted = user("view.__setitem__(0, view[0] + 1) or view[0]")
        user(f"{then}, {lock.format('fcntl.LOCK_UN')}")
        return int(counted)
    assert [count(alice), count(bob), count(alice), count(bob, "view.close()")] == [1, 2, 3, 4]
    bob("os.close(counter)")
    assert count(alice) == 5
    assert session(host, EVE)("open('counter', 'rb').read()[0]") == "5"


def test_users_who_store_to_one_page_without_a_lock_keep_each_others_bytes(host):
    Login(host, ALICE).plain("umask 0; printf .. >counter")
    users = session(host, ALICE), session(host, BOB)
    for user in users:
        user(MAP_COUNTER)
    for place, user in enumerate(users):
        user(f"view.__setitem__({place}, ord('x'))")
    for user in users:
        user("view.flush()")
    assert Login(host, EVE).plain("cat counter").output == "xx"


def two_with_a_mapping(host, content="printf ...."):
    Login(host, ALICE).plain(f"umask 0; {content} >counter")
    users = session(host, ALICE), session(host, BOB)
    for user in users:
        user(f"len({MAP_COUNTER})")
    for user in users:
        user("len(view[:])")
    return users


@pytest.mark.parametrize("change, left", [("os.pwrite(counter, b'ww', 2)", "b'x.ww'"), ("os.ftruncate(counter, 2)", "b'x.'"),
                                          ("os.ftruncate(counter, 1), os.pwrite(counter, b'w', 3)", r"b'x\x00\x00w'")])
def test_a_store_to_a_mapping_does_not_undo_another_users_change_to_that_page(host, change, left):
    alice, bob = two_with_a_mapping(host)
    alice("view.write(b'x')"), bob(change), alice("view.flush()"), bob("os.fsync(counter)")
    assert session(host, EVE)("open('counter', 'rb').read()") == left


def test_users_see_each_others_synced_stores_and_can_store_the_old_value_again(host):
    alice, bob = two_with_a_mapping(host)
    for _ in range(3):
        alice("view.__setitem__(0, ord('x')), view.flush()")
        assert bob("view[:1], view.__setitem__(0, ord('.')), view.flush()") == "(b'x', None, None)"
        assert alice("view[:1]") == "b'.'"


def test_users_who_keep_storing_to_the_same_pages_at_once_lose_nothing(host):
    Login(host, ALICE).plain("umask 0; truncate -s 20000 table")
    program = """import mmap, os, sys
view, me = mmap.mmap(os.open("table", os.O_RDWR), 0), int(sys.argv[1])
print(flush=True), input()
for turn in range(100):
    for page in range(5): view[4000 * page + 3 * turn + me] = 1 + me
    if turn % (1 + me) == 0: view.flush()
view.flush()"""
    users = [Login(host, ALICE + me).start(f"{PYTHON} -c '{program}' {me}", stdin=subprocess.PIPE) for me in range(3)]
    for step in (lambda user: user.read_line()), (lambda user: user.tell()), (lambda user: user.finish()):
        for user in users:
            step(user)
    assert session(host, EVE)("open('table', 'rb').read() == (bytes([1, 2, 3]) * 100 + bytes(3700)) * 5") == "True"


def test_two_users_stores_to_many_pages_are_all_saved(host):
    alice, bob = two_with_a_mapping(host, "head -c 40M /dev/zero")
    alice("view.__setitem__(slice(0, None, 4096), b'a' * 10240)"), bob("view.__setitem__(slice(1, None, 64 * 4096), b'b' * 160)")
    alice("view.flush()"), bob("view.flush()")
    assert session(host, EVE)("(saved := open('counter', 'rb').read()).count(b'a'), saved.count(b'ab')") == "(10240, 160)"


def test_a_store_shows_in_another_users_mapping_at_once(host):
    """As it must for a mutex there. One store might come by way of the servers, but not all of these."""
    alice, bob = two_with_a_mapping(host)
    for value in range(100, 200):
        alice(f"view.__setitem__(0, {value})")
        assert bob("view[0]") == str(value)


def test_a_folder_that_can_only_be_searched_cannot_be_watched_by_its_name(host):
    Login(host, ALICE).plain("mkdir -m 711 hall")
    assert session(host, EVE)("watch('hall')") == "EACCES"


def test_a_folder_that_can_only_be_searched_cannot_be_watched_from_inside(host):
    Login(host, ALICE).plain("mkdir -m 711 hall")
    assert session(host, EVE)("os.chdir('hall'), watch('.')") == "EACCES"


@pytest.mark.parametrize("mode, forbidden", [(622, "os.O_RDONLY"), (644, "os.O_WRONLY")])
def test_a_fifo_that_is_open_to_a_user_at_one_end_gives_them_no_way_to_the_other(host, mode, forbidden):
    Login(host, ALICE).plain(f"mkfifo -m {mode} pipe")
    alice, eve = session(host, ALICE), session(host, EVE)
    alice("os.write(pipe := os.open('pipe', os.O_RDWR | os.O_NONBLOCK), b'secret')")
    for path in "'pipe'", "hold('pipe')":
        assert eve(f"os.open({path}, {forbidden} | os.O_NONBLOCK)") == "EACCES"
    assert alice("os.read(pipe, 99)") == "b'secret'"


def test_a_number_in_a_volume_that_does_not_exist_is_refused_at_once(host):
    assert "Stale file handle" in Login(host, EVE).start(f"rmdir .ahead-inodes/{32 << 54 | 123456789}").finish(1, timeout=30).errors


@pytest.mark.lab(servers=2, groups=2)
def test_a_user_who_waits_for_a_number_in_a_volume_that_is_down_stalls_nobodys_appends_and_locks(lab, host):
    """The kernel holds the lock on the folder of numbers while rmdir looks its name up."""
    lab.volume("create", "/other", 2)
    number = (lab.client("colleague").mount / "other").stat().st_ino
    Login(host, ALICE).plain("echo first >log"), Login(host, EVE).plain("cat log")
    lab.server(2, "pause")
    eve = Login(host, EVE).start(f"exec rmdir .ahead-inodes/{number}")
    eventually(lambda: "rmdir" in (proc := Path(f"/proc/{eve.process.pid}")).joinpath("comm").read_text() and "request_wait" in (proc / "wchan").read_text())
    Login(host, ALICE).start("echo second >>log; flock log true; echo third >new").finish(timeout=30)
    assert eve.process.poll() is None
    lab.server(2, "resume")


@pytest.mark.parametrize("mode", [666, 644])
def test_a_descriptor_from_another_user_can_be_opened_again_with_ones_own_rights(host, mode):
    Login(host, ALICE).plain(f"printf public >notes; chmod {mode} notes")
    user = host.start_plain(f"{PYTHON} -uc '{ANSWER}'", stdin=subprocess.PIPE)
    again = "os.open(f'/proc/self/fd/{notes}', %s)"
    steps = [f"libc.setfsuid({ALICE}) * 0, (view := mmap.mmap(notes := os.open('notes', 0), 0, prot=1))[:]",
             f"libc.setfsuid({EVE}) * 0, os.read({again % 'os.O_RDONLY'}, 9)",
             f"mmap.mmap({again % 'os.O_RDWR'}, 0).write(b'forged')", "view[:]"]
    answers = [(user.tell(step + "\n"), user.read_line().strip())[1] for step in steps]
    assert answers == ["(0, b'public')"] * 2 + (["6", "b'forged'"] if mode == 666 else ["EACCES", "b'public'"])
