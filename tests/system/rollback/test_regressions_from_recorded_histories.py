"""What the check of recorded histories found, each narrowed down. The P numbers are those of docs/promises.md."""
import contextlib
import os
import subprocess
import time

import pytest
from harness import BIN, PYTHON, Job, eventually
from harness.rigs import ldap as ldap_rig
from harness.rigs.cluster import ahead, await_spare, server, state
from harness.rigs.ended_jobs import has_no_batches
from harness.rigs.host import Login
from harness.rigs.ldap import ALICE
from harness.rigs.program import ASK, ask
from harness.stale import await_rest

directory = ldap_rig.directory


@pytest.mark.parametrize("way", ["plain", "job"])
def test_a_file_whose_folder_is_being_closed_is_never_said_to_be_missing(lab, way):
    """P1. A file always exists, and its owner closes a folder above it while a visitor's call is under way. The call may work, or
    be refused, but must not get ENOENT, on which `rm -f` and `make` act."""
    owner, visitor = lab.client("owner", user="1001:1001"), lab.client("visitor", rtt="100ms", user="1002:1002")
    lab.client("root", user="0:0").plain("chmod 777 .")
    owner.plain("mkdir -p gate/deep; echo >gate/deep/note; setfattr -n user.a -v x gate/deep/note")
    program = (visitor.start if way == "job" else visitor.start_plain)(ASK, stdin=subprocess.PIPE)
    call, answers = 'len(os.getxattr("gate/deep/note", "user.a"))', []
    change = "cp -a note new; mv new note" if way == "plain" else "setfattr -n user.a -v $((RANDOM % 10)) note"
    for turn in range(24):
        assert ask(program, call) == "1"
        visitor.link("--cut-down")
        owner.plain(change, cwd="gate/deep")
        program.tell(call + "\n")
        time.sleep(0.2)
        visitor.link("--heal")
        time.sleep(turn * 0.02)
        (owner.mount / "gate").chmod(0o700)
        answers.append(program.read_line().strip())
        (owner.mount / "gate").chmod(0o755)
    assert set(answers) <= {"1", "EACCES", "ESTALE"}, answers


@pytest.mark.lab(settings=['directory_refresh = "400ms"'])
@pytest.mark.parametrize("change", ["add", "delete"])
def test_a_job_goes_by_the_groups_that_its_user_has_when_the_link_is_back(lab, directory, change):
    """P1, P10, P91. A user joins or leaves a group while their link is cut. Long after `directory_refresh`, a job opens that group's
    file. It must get in if the user has joined, and not be shown the cached content if they have left. The plain mount is the control."""
    before, after = ("EACCES", "notes") if change == "add" else ("notes", "EACCES")
    if change == "delete":
        directory.project("add")
    alice, call = lab.client("alice", user=f"{ALICE}:{ALICE}+directory"), 'open("open").read().strip()'
    programs = [start(ASK, stdin=subprocess.PIPE) for start in (alice.start_plain, alice.start)]
    assert [ask(program, call) for program in programs] == [before] * 2
    alice.link("--cut")
    directory.project(change)
    time.sleep(3)
    for program in programs:
        program.tell(call + "\n")
    time.sleep(1)
    alice.link("--heal")
    assert [program.read_line().strip() for program in programs] == [after] * 2


@pytest.mark.parametrize("megabytes", [0, 200])
def test_a_job_on_a_shared_host_can_print_and_overwrite_a_file(lab, megabytes):
    """With no fault, nothing is rolled back, and a process that is too large to fork does not end its job. A workstation is the control."""
    program = f"""{PYTHON} -uc "import os, time; heap = b'x' * ({megabytes} << 20); file = os.open('file', os.O_WRONLY)
os.statvfs('.'), os.pwrite(file, b'first', 0), time.sleep(1)
for n in range(20): os.pwrite(file, b'new', 0), print(n)" """
    lab.client("centre", user="0:0").plain("echo old >file; chmod 666 file")
    control = lab.client("workstation", rtt="60ms").run(program)
    assert control.stats["processes_rolled_back"] == 0
    job = Login(lab.shared_host("farm", rtt="60ms"), ALICE).start(program, "ahead", "run", "--explain", "--").finish()
    assert job.output == control.output and "went back" not in job.errors, job.errors


FOLLOWER = """import os, sys, time
log = sys.argv[1]
reading = os.open(log, os.O_RDONLY)
print("ready", flush=True), input()
if os.fork() == 0:
    open("calm").read()
    os.write(os.open(log, os.O_WRONLY | os.O_APPEND), b"job\\n")
    os._exit(0)
time.sleep(2)
seen = os.read(reading, 100)
os.wait(), time.sleep(3)
print(seen + os.read(reading, 100))
"""


@pytest.mark.parametrize("flags", [["--wait"], []], ids=["control", "ahead"])
def test_a_job_reads_a_local_log_as_it_is_though_a_sibling_and_an_outsider_append(lab, flags):
    """One process of a job holds an append to a local log, an outsider appends, and a second process, which has no open guess,
    reads the log."""
    office, log = lab.client("office"), lab.scratch / "log"
    office.run("echo calm >calm; cat calm")
    log.write_text("old\n")
    (lab.scratch / "follower.py").write_text(FOLLOWER)
    job = office.start(f"exec {PYTHON} {lab.scratch}/follower.py {log}", *flags, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    time.sleep(0.3)
    office.link("--cut"), job.tell()
    time.sleep(1)
    with open(log, "a") as file:
        file.write("out\n")
    time.sleep(2)
    office.link("--heal")
    assert job.finish().output == f"{log.read_bytes()}\n"


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("actions", [["resume"], ["kill", "start"]], ids=["the same daemon", "a new daemon"])
def test_a_jobs_own_read_does_not_make_its_edit_late(lab, actions):
    """P5. The read reaches the servers only after the edit was made. Nobody else uses the file."""
    office, go = lab.client("office"), lab.scratch / "go"
    os.mkfifo(go)
    job = office.start(f"""echo x >notes; cat notes >/dev/null; exec 3<{go}
        (read <&3; echo y >>notes; stat -c %y notes) &
        echo ready; read; cat notes >/dev/null; wait""", stdin=subprocess.PIPE)
    with open(go, "w", buffering=1) as editor:
        job.read_line()
        eventually(lambda: has_no_batches(office))
        office.link("--cut"), job.tell()
        eventually(lambda: not has_no_batches(office))
        await_rest(job), office.daemon("pause"), editor.write("\n"), await_rest(job)
    answered = office.wire_bytes()[1]
    office.link("--heal")
    eventually(lambda: office.wire_bytes()[1] > answered)
    for action in actions:
        office.daemon(action)
    assert job.finish().stats["processes_rolled_back"] == 0


@pytest.mark.lab(servers=3)
def test_an_emptied_server_rejoins_though_both_of_its_first_peers_have_been_replaced(lab):
    """It learns of the present members when they poll it."""
    with contextlib.ExitStack() as running:
        for old, new in (1, 4), (2, 5):
            address = lab.server_config(old)["listen"]
            ahead("cluster", "remove", lab.folder, old)
            lab.server(old, "kill")
            ahead("cluster", "add", lab.folder, address)
            running.enter_context(server(lab.folder, new))
            await_spare(lab.folder, 1)
            lab.server(3, "wipe")
            eventually(lambda: state(lab.folder, 3) == "down")
            emptied = running.enter_context(server(lab.folder, 3))
            with contextlib.suppress(AssertionError):
                eventually(lambda: "1 more may fail" in ahead("cluster", "status", lab.folder, status=None), 40)
            assert state(lab.folder, 3) in ("follower", "sequencer"), f"after server {old} was replaced"
            emptied.kill(), emptied.wait()
            lab.server(3, "start")
            await_spare(lab.folder, 1)


@pytest.mark.lab(servers=6, groups=2, peer_rtt="0ms")
def test_a_volume_moves_while_one_server_of_each_group_is_out(lab):
    """The new servers turn away from an old one that is cut off from its peers."""
    lab.volume("create", "work", group=1)
    client = lab.client("client")
    client.plain("echo before >work/file")
    lab.partition(3)
    lab.server(5, "kill")
    client.plain("echo after >work/file")
    move = lab.adopt(Job(f"exec {BIN}/ahead volume move {lab.folder} work --group 2", "/"))
    with contextlib.suppress(subprocess.TimeoutExpired):
        move.process.wait(45)
    freezes = sum(log.count("stays where it is for now") for log in lab.logs().values())
    assert move.process.poll() == 0, f"after 45 s the volume had been frozen {freezes} times in vain"
    assert client.plain("cat work/file").output == "after\n"
