"""A server that cannot start a thread waits for one, and lets another server lead meanwhile."""
import contextlib
import os
import resource
import signal
import subprocess

import pytest
from harness import BIN, PROGRAMS, Job, eventually, local
from harness.rigs.cluster import await_spare, fresh_client, log, members, roles
from harness.rigs.replica import is_running, last_words

WAITS = "cannot start a thread, and waits"
# The limit on processes does not bind root, so root's servers run as another user, who may use the lab's files.
AS_A_USER = ["setpriv", "--reuid=61234", "--securebits=+no_setuid_fixup", "--inh-caps=+dac_override,+fowner",
             "--ambient-caps=+dac_override,+fowner"] if os.geteuid() == 0 else []

pytestmark = pytest.mark.unsanitized


@pytest.fixture
def lab(lab):
    if AS_A_USER:
        lab.server("all", "stop")
        lab.launcher = AS_A_USER
        lab.server("all", "start")
        lab.launcher = []
    return lab


@contextlib.contextmanager
def without_threads(lab, *servers):
    def set_limit(soft):
        for pid in (lab.pid(f"server-{number}") for number in servers if is_running(lab, number)):
            subprocess.run([*AS_A_USER, "prlimit", f"--pid={pid}", f"--nproc={soft}:"], check=True)

    set_limit(1)
    yield
    set_limit(resource.getrlimit(resource.RLIMIT_NPROC)[0])


def await_waiting(lab, server):
    eventually(lambda: WAITS in log(lab, server) or not is_running(lab, server))
    assert is_running(lab, server), last_words(lab, server)


def test_a_new_volume_waits_while_the_others_are_served(lab):
    ann = fresh_client(lab)
    ann.plain("echo >first")
    with without_threads(lab, 1):
        making = lab.adopt(Job(f"exec {BIN}/ahead volume create {lab.folder} chip", "."))
        await_waiting(lab, 1)
        fresh_client(lab).plain("head -c 20M /dev/urandom >large; sync large")
    making.finish()
    ann.plain("echo served >chip/f; [ $(stat -c %s large) = 20971520 ]")


@pytest.mark.lab(servers=3)
def test_a_server_that_is_chosen_and_cannot_start_its_threads_lets_another_lead(lab):
    ann = fresh_client(lab)
    await_spare(lab.folder, 1)
    leader, *others = roles(lab)
    with without_threads(lab, *others):
        lab.server(leader, "kill")
        for server in others:  # so each has been chosen, and has made way
            await_waiting(lab, server)
        lab.server(leader, "start")
        ann.plain("echo saved >f; sync f")
    lab.server(leader, "kill")
    assert ann.plain("echo again >>f; cat f").output == "saved\nagain\n"


@pytest.mark.lab(servers=3)
def test_a_sequencer_that_has_taken_its_clients_and_then_lacks_threads_lets_another_lead(lab):
    shim = lab.scratch / "shim.so"
    local(f"cc -shared -fPIC -o {shim} {PROGRAMS}/no_helper_threads.c")
    for server in 1, 2, 3:
        (lab.folder / f"server-{server}/environment").write_text(f"LD_PRELOAD={shim}\nNO_HELPERS={lab.scratch}/{server}\n")
    lab.server("all", "stop")
    lab.server("all", "start")
    ann = fresh_client(lab)
    ann.plain("echo first >f; sync f")
    await_spare(lab.folder, 1)
    leader, *others = roles(lab)
    for server in others:
        (lab.scratch / str(server)).touch()
    writer = ann.start_plain("read; echo second >>f; sync f", stdin=subprocess.PIPE)
    lab.server(leader, "kill")
    writer.tell()
    for server in others:
        await_waiting(lab, server)
    lab.server(leader, "start")
    writer.finish()
    assert ann.run("cat f").output == "first\nsecond\n"
    for server in others:
        (lab.scratch / str(server)).unlink()
    lab.server(leader, "kill")
    assert ann.plain("echo third >>f; cat f").output == "first\nsecond\nthird\n"


@pytest.mark.lab(servers=3)
def test_a_server_outlasts_the_death_of_its_etcd_member(lab):
    await_spare(lab.folder, 1)
    follower = roles(lab)[1]
    with without_threads(lab, follower):
        os.kill(members(lab, follower)[0], signal.SIGKILL)
        await_waiting(lab, follower)
    await_spare(lab.folder, 1)


def test_a_server_that_waits_can_be_stopped(lab):
    fresh_client(lab).plain("echo saved >f; sync f")
    with without_threads(lab, 1):
        lab.adopt(Job(f"exec {BIN}/ahead volume create {lab.folder} chip", "."))
        await_waiting(lab, 1)
        os.kill(lab.pid("server-1"), signal.SIGTERM)
        eventually(lambda: not is_running(lab, 1))
    lab.server(1, "kill")  # which waits until the last of its threads has gone
    lab.server(1, "start")
    assert fresh_client(lab).plain("cat f").output == "saved\n"
