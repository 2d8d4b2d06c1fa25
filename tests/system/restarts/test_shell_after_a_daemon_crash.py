"""P186: what a dead mount leaves in doubt costs `ahead shell` only the processes concerned."""
import pytest
from harness import BIN, eventually
from harness.rigs.restart import IN_DOUBT, LOST_SOCKET, LOST_STORES, pausing_python, restart_daemon
from harness.terminal import Terminal

pytestmark = pytest.mark.lab(leases=False)
# Only the mount serves an executable mapping.
MAPS = 'pages = mmap.mmap(file := os.open("data", os.O_RDWR), 0, prot=mmap.PROT_WRITE | mmap.PROT_EXEC); pages[0] = 65\n'
WAITS = 'print("has", 6 * 7, flush=True), time.sleep(600)'


def start_shell(office, redirection=""):
    office.plain("echo old | tee data >original")
    terminal = Terminal(["/bin/sh", "-c", f"exec {BIN}/ahead shell -- bash --norc {redirection}"], office.mount,
                        {"PS1": "prompt> ", "HISTFILE": ""})
    terminal.expect("prompt> ")
    terminal.type("sleep 600 & bystander=$!\n", "prompt> ")
    return terminal


def assert_goes_on(terminal):
    terminal.type("echo new >new && rm new && kill $bystander; wait $bystander; echo bystander $?\n", "bystander 143")
    terminal.type("exit\n")


@pytest.mark.parametrize("ending", ["stop", "kill"])
@pytest.mark.parametrize("program, reason", [
    pytest.param(MAPS, LOST_STORES, id="mapping"),
    pytest.param(MAPS + "fcntl.lockf(file, fcntl.LOCK_EX)\n", LOST_STORES, id="mapping and lock"),
    pytest.param('server = socket.socket(socket.AF_UNIX); server.bind("socket"), server.listen()\n', LOST_SOCKET, id="socket")])
def test_only_its_owner_is_killed(lab, program, reason, ending):
    office = lab.client("office")
    terminal = start_shell(office)
    terminal.type(f"sh -c '({pausing_python(lab, program + WAITS)}); exit $(($? - 100))' &\n", "has 42")
    restart_daemon(office, ending)
    terminal.type("wait $!; echo parent $?\n", "parent 37")
    assert reason in terminal.transcript
    assert_goes_on(terminal)


def test_a_parent_that_has_counted_on_the_stores_destroys_nothing(lab):
    office = lab.client("office")
    terminal = start_shell(office)
    parent = pausing_python(lab, f"""if not os.fork(): {MAPS.strip()}; {WAITS}
os.wait(), subprocess.run(["rm", "original"]), os.unlink("original")""")
    terminal.type(f"({parent}) &\n", "has 42")
    restart_daemon(office, "kill")
    terminal.type("wait $!; echo parent $?; cat original\n", "parent 137\r\nold")
    assert_goes_on(terminal)


@pytest.mark.parametrize("prelude, of_shell, of_writer", [
    pytest.param("mmap.mmap(1, 0, prot=mmap.PROT_READ | mmap.PROT_EXEC)", "", "1<>data", id="mapped"),
    pytest.param("os.system('setpriv true')", "", "1<>data", id="handed over"),
    pytest.param("None", "3<>data", ">&3", id="inherited")])
def test_only_the_writer_of_an_unanswered_write_is_killed(lab, prelude, of_shell, of_writer):
    office, data = lab.client("office"), lab.client("centre").mount / "data"
    terminal = start_shell(office, of_shell)
    writer = pausing_python(lab, f"""kept = {prelude}
os.write(2, b"has %d" % 42), input(), os.write(1, b"new"), time.sleep(600)""")
    terminal.type(f"({writer} {of_writer}); echo writer $?\n", "has 42")
    office.link("--rtt", "2s"), terminal.type("\n")
    eventually(lambda: data.read_text() == "new\n")
    office.link("--cut-down"), office.daemon("kill"), data.write_text("old\n")
    office.link("--heal", "--rtt", "0ms"), office.daemon("start")
    terminal.expect("writer 137")
    assert IN_DOUBT in terminal.transcript and data.read_text() == "old\n"
    assert_goes_on(terminal)
