"""P92 on a shared host, whose users have a file's pages in common."""
import contextlib
import os
import select
import signal
from pathlib import Path

import pytest
from harness import ahead, eventually
from harness.lab import KERNEL
from harness.own_disks import needs_root
from harness.rigs.host import ALICE, BOB, EVE, Login, session

pytestmark = needs_root
MAP = "(view := mmap.mmap(file := os.open('notes', os.O_RDWR), 0))[:]"
HOLDS = {"mapping": "(file := os.open('notes', 0)), (view := libc.mmap(0, 6, 1, 1, file, 0)), os.close(file)",
         "descriptor": "os.open('notes', 0)", "stores": MAP}


@pytest.fixture
def centre(lab):
    centre = lab.client("centre", user="0:0")
    centre.plain("umask 0; chmod 777 .; printf public >notes; printf other >other")
    return centre


@pytest.fixture
def host(lab, centre):
    return lab.shared_host("farm")


def revoke_eve(lab):
    ahead(f"user revoke {lab.folder} uid:{EVE}")


def revoke_eve_unheard(lab):
    """The servers refuse her, but the command cannot say that she holds nothing more."""
    errors = ahead(f"user revoke {lab.folder} uid:{EVE} --patience 3s", status=1).errors
    assert "have not confirmed" in errors and "farm" in errors


def is_killed(user):
    return user.program.process.poll() == -signal.SIGKILL


@pytest.mark.parametrize("hold", HOLDS)
def test_only_the_revoked_users_processes_that_share_pages_with_another_user_are_killed(lab, centre, host, hold):
    alice, eve = session(host, ALICE), session(host, EVE)
    spared = {session(host, EVE): use for use in ["os.getcwd()", "os.open('other', 0)", "os.open('notes', os.O_WRONLY)"]}
    for user, use in {alice: MAP, eve: HOLDS[hold], **spared}.items():
        user(use)
    revoke_eve(lab)
    eventually(lambda: is_killed(eve))
    assert Login(host, BOB).plain("cat notes").output == "public"
    assert alice("view.write(b'secret'), view.flush()") == "(6, None)"
    assert centre.plain("cat notes").output == "secret"
    assert [user("1 + 1") for user in spared] == ["2"] * 3


def test_a_revoked_users_mapping_goes_before_another_user_opens_the_file(lab, centre, host):
    eve = session(host, EVE)
    eve(MAP)
    revoke_eve(lab)
    assert "Input/output error" in Login(host, EVE).plain("cat other", status=None).errors
    assert eve("view.write(b'forged')") == "6"
    assert session(host, ALICE)(f"{MAP}, view.write(b'P'), view.flush()") == "(b'public', 1, None)"
    eventually(lambda: is_killed(eve))
    assert centre.plain("cat notes").output == "Public"


def test_a_store_from_before_the_host_has_heard_is_not_saved_in_another_users_name(lab, centre, host):
    alice, eve = session(host, ALICE), session(host, EVE)
    eve(MAP), alice(MAP)
    host.link("--cut")
    revoke_eve_unheard(lab)
    assert eve("view.write(b'forged')") == "6"
    alice.program.tell("view.flush()\n")
    host.link("--heal")
    assert alice.program.read_line() == "EIO\n"
    eventually(lambda: is_killed(eve))
    assert Login(host, BOB).plain("cat notes").output == centre.plain("cat notes").output == "public"
    assert alice("view[:]") == "b'public'"


@pytest.mark.skipif(KERNEL < (6, 6), reason="a write goes through the cached page there")
def test_a_write_from_before_the_host_has_heard_never_reaches_the_old_mapping(lab, centre, host):
    alice, eve = session(host, ALICE), session(host, EVE)
    alice("(reader := os.open('notes', 0)), (writer := os.open('notes', os.O_RDWR)), os.pread(reader, 6, 0)"), eve(MAP)
    host.link("--cut")
    revoke_eve_unheard(lab)
    assert alice("os.write(writer, b'secret')") == "6"
    process = alice.program.process
    alice.program.tell("os.read(reader, 6)\n")
    # She has read it, or waits for its page.
    eventually(lambda: select.select([process.stdout], [], [], 0)[0] or ") D " in Path(f"/proc/{process.pid}/stat").read_text())
    eve.program.tell("view[:]\n")
    host.link("--heal")
    assert alice.program.read_line() == "b'secret'\n"
    assert "secret" not in eve.program.finish(-signal.SIGKILL).output


def test_a_descriptor_that_outlives_her_processes_keeps_the_file_from_being_saved_or_read_anew(lab, centre, host):
    """It is in a socket, where /proc does not show it."""
    alice, eve = session(host, ALICE), session(host, EVE)
    alice(MAP)
    eve("socket.send_fds((pair := socket.socketpair())[0], [b'.'], [file := os.open('notes', os.O_RDWR)]), os.close(file)")
    revoke_eve(lab)
    Login(host, EVE).plain("true", status=None)
    centre.plain("printf secret 1<>notes")
    assert "Input/output error" in Login(host, BOB).plain("cat notes", status=1).errors
    eve.program.tell(), eve.program.finish(None)
    eventually(lambda: Login(host, BOB).plain("cat notes", status=None).output == "secret")
    assert session(host, BOB)(f"{MAP}, view.write(b'S'), view.flush()") == "(b'secret', 1, None)"


def assert_parted(alice, eve):
    alice("view.write(b'secret')")
    with contextlib.suppress(BrokenPipeError):
        eve.program.tell("view[:], view.write(b'forged')\n")
    assert eve.program.finish(-signal.SIGKILL).output == ""
    assert alice("view[:]") == "b'secret'"


def test_her_mapping_is_gone_when_the_command_returns(lab, centre):
    host = lab.shared_host("farm", rtt="200ms")
    alice, eve = session(host, ALICE), session(host, EVE)
    alice(MAP), eve(MAP)
    revoke_eve(lab)
    host.link("--cut")
    assert_parted(alice, eve)
    host.link("--heal")


def test_the_command_fails_until_a_host_that_was_cut_off_has_ended_her_mapping(lab, host):
    other = lab.shared_host("elsewhere")
    alice, eve = session(host, ALICE), session(host, EVE)
    alice(MAP), eve(MAP), session(other, BOB)(MAP)
    host.link("--cut"), other.link("--cut")
    lab.server(1, "stop"), lab.server(1, "start")  # the servers remember whom each host acts for
    errors = ahead(f"user revoke {lab.folder} uid:{EVE} --patience 5s", status=1).errors
    assert "farm" in errors and "elsewhere" not in errors
    host.link("--heal")
    revoke_eve(lab)
    assert_parted(alice, eve)
    revoke_eve(lab)
    other.link("--heal")


@pytest.mark.parametrize("end", ["stopped", "restarted", "revoked"])
def test_the_command_waits_for_no_host_that_has_ceased_to_act_for_her(lab, host, end):
    assert Login(host, EVE).plain("cat notes").output == "public"
    host.daemon("stop" if end == "stopped" else "kill")
    if end != "stopped":
        revoke_eve_unheard(lab)
    if end == "restarted":
        host.daemon("start")
    if end == "revoked":
        ahead(f"user revoke {lab.folder} farm")
    revoke_eve(lab)


LISTENS = {
    "watch": "watch('.')",
    "watch on a file": "watch('notes')",
    "fifo": "os.open('pipe', os.O_RDWR | os.O_NONBLOCK)",
    "listening socket": "listen('eves')",
    "connection": "(ear := socket.socket(socket.AF_UNIX)).connect('door')",
    "watch in a socket's queue": "socket.send_fds((pair := socket.socketpair())[0], [b'.'], [ear := watch('.')]), os.close(ear)"}
SPARED = ["watch('/')", "listen('\\0eve%d' % os.getpid())", "os.pipe()", "os.stat('pipe')", "os.close(watch('.'))"]


@pytest.fixture
def listener():
    """A uid that no other test has. The daemon kills all its processes that may hide a watch, whichever lab they are of."""
    return 100_000 + os.getpid()


def test_a_revoked_users_processes_that_could_hear_others_through_the_kernel_are_killed(lab, centre, host, listener):
    centre.plain("mkfifo -m 666 pipe")
    alice = session(host, ALICE)
    alice("os.umask(0), (door := listen('door')), (ear := watch('.'))")
    listeners = {name: session(host, listener) for name in LISTENS}
    spared = [session(host, listener) for _ in SPARED]
    for user, use in zip([*listeners.values(), *spared], [*LISTENS.values(), *SPARED]):
        assert not user(f"(kept := ({use}))").startswith("E"), use
    ahead(f"user revoke {lab.folder} uid:{listener}")
    eventually(lambda: [name for name, user in listeners.items() if not is_killed(user)] == [])
    assert spared[0]("watch('.')") == "EIO"
    assert [user("1 + 1") for user in spared] == ["2"] * len(spared)
    assert "secret" in alice("os.mkdir('secret'), os.read(ear, 9999)")


def test_a_revoked_user_who_is_waiting_to_open_a_fifo_is_killed(lab, centre, host, listener):
    """She has no descriptor yet, and would get one with no further request."""
    centre.plain("mkfifo -m 666 pipe")
    eve = session(host, listener)
    eve("os.stat('pipe')")
    eve.program.tell("open('pipe').read()\n")
    waits_in = Path(f"/proc/{eve.program.process.pid}/wchan")
    eventually(lambda: waits_in.read_text() in ("wait_for_partner", "fifo_open", "pipe_wait"))
    ahead(f"user revoke {lab.folder} uid:{listener}")
    eventually(lambda: is_killed(eve))
