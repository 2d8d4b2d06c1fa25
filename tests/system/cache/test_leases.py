"""Read leases answer without the servers, and yet never stale (docs/internals/leases.md)."""
import os
import signal
import subprocess
import time

import pytest
from harness import PYTHON, ahead, eventually, local
from harness.rigs.leases import await_leases, metric
from harness.stale import await_rest

pytestmark = pytest.mark.lab(leases=True)
ELECTS_WITHIN_A_TERM = pytest.mark.lab(leases=True, servers=3, settings=["cluster.failure_timeout = '150ms'"])

TREE = "mkdir -p top/below; echo old > top/below/file; echo calm > top/other; ln -s below/file top/link"
LOOKS = "cat top/link; ls -l top top/below; stat -c %s top/below/file; test -e top/below/new || echo absent; cd top/below; cat ../other"
# Each change, and a look that tells whether it has been made.
CHANGES = {"a write": ("echo new > top/below/file", "grep -q new top/link"),
           "an append": ("echo new >> top/below/file", "test $(stat -c %s top/below/file) = 8"),
           "a new name": (": > top/below/new", "test -e top/below/new"),
           "a listing": ("mkdir top/below/new", "ls top/below | grep -q new"),
           "a removal": ("rm top/below/file", "test ! -e top/below/file"),
           "a replacement": ("echo new > draft; mv draft top/below/file", "grep -q new top/below/file"),
           "a hard link": ("ln top/below/file twin; echo new > twin", "grep -q new top/below/file"),
           "a mode": ("chmod 755 top/below/file", "test -x top/below/file"),
           "a moved folder": ("mv top/below top/beside", "test ! -e top/below/file")}


def holder(lab, script=LOOKS, **options):
    """A client that holds leases on the tree, and the colleague who has made it."""
    office, centre = lab.client("office", "20ms", **options), lab.client("centre")
    centre.plain(TREE)
    await_leases(office, script)
    return office, centre


def test_each_kind_of_change_is_seen_as_soon_as_it_is_saved(lab):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    for number in range(len(CHANGES)):
        centre.plain(f"mkdir {number}; cd {number}; {TREE}")
    for number, (change, look) in enumerate(CHANGES.values()):
        await_leases(office, f"cd {number}; {LOOKS}")
        recalled = metric(lab, "leases_recalled_total")
        (centre.run if number % 2 else centre.plain)(change, cwd=str(number))
        office.plain(look, cwd=str(number))
        assert metric(lab, "leases_recalled_total") > recalled


@pytest.mark.parametrize("writer", ["plain", "run"])
def test_a_clients_own_changes_are_seen_and_recall_nothing(lab, writer):
    office = lab.client("office", "20ms")
    changes = {name: both for name, both in CHANGES.items() if name != "a moved folder"}
    for number in range(len(changes)):
        office.run(f"mkdir {number}; cd {number}; {TREE}")
    for number, (change, look) in enumerate(changes.values()):
        await_leases(office, f"cd {number}; {LOOKS}")
        getattr(office, writer)(change, cwd=str(number))
        office.plain(look, cwd=str(number)), office.run(look, cwd=str(number))
    office.plain("rm -r 0")
    assert metric(lab, "leases_recalled_total") == 0


@pytest.mark.parametrize("fault, start", [("a cut link", "start_plain"), ("a stopped daemon", "start_plain"), ("a stopped daemon", "start"),
                                          ("a failover", "start_plain"), ("a skewed clock", "start"),
                                          pytest.param("a quick election", "start_plain", marks=ELECTS_WITHIN_A_TERM)])
def test_a_silent_holder_lets_the_writer_go_and_is_never_stale(lab, fault, start):
    office, centre = holder(lab, skew="-5m" if fault == "a skewed clock" else None)
    # It reads all the time, and says of each answer whether the change had been saved when it asked.
    saved = lab.scratch / "saved"
    reader = getattr(office, start)(f"""{PYTHON} -c 'import os
print(flush=True)
while True:
    was_saved = os.path.exists("{saved}")
    text = open("top/below/file").read()
    if was_saved:
        raise SystemExit(print(text, end=""))'""")
    reader.read_line()
    sequencer = lab.leader() if fault == "a quick election" else None
    office.daemon("pause") if fault == "a stopped daemon" else office.link("--cut")
    if fault == "a failover":
        lab.server(1, "kill"), lab.server(1, "start")
    if sequencer:
        lab.server(sequencer, "kill")
    centre.plain(f"echo new > top/below/file; : > {saved}; sleep 0.2")
    office.daemon("resume") if fault == "a stopped daemon" else office.link("--heal")
    assert reader.finish().output == "new\n"


def test_a_silent_holder_is_waited_for_once(lab):
    office, centre = holder(lab)
    office.link("--cut")
    centre.plain("echo new > top/below/file; echo new > top/other; : > new")
    assert metric(lab, "batches_held_by_leases_total") <= 1


def test_a_folder_that_is_closed_takes_the_leases_below_it_along(lab):
    office, centre = lab.client("office", "20ms", user="1234:1234"), lab.client("centre")
    centre.plain(TREE)
    shell = office.start_plain("cd top/below; echo ready; read; cat file", stdin=subprocess.PIPE)
    shell.read_line(), await_leases(office, LOOKS)
    centre.plain("chmod 700 top")
    shell.tell()
    assert shell.finish(1).output == ""


def test_a_revoked_user_reads_nothing_more(lab):
    office, centre = holder(lab, user="1234:1234", settings=['patience = "1s"'])
    office.link("--cut")
    ahead(f"user revoke {lab.folder} office")
    assert local(f"cat {office.mount}/top/other", status=1).output == ""


def test_a_busy_folder_is_not_leased(lab):
    office, centre = holder(lab)
    reader = office.start_plain("while true; do cat top/below/file; done > /dev/null")
    centre.plain("for i in $(seq 40); do echo $i > top/below/file; sleep 0.02; done")
    reader.process.send_signal(signal.SIGKILL)
    assert metric(lab, "batches_held_by_leases_total") <= 3


def test_an_idle_client_stops_renewing_and_gets_its_leases_back_with_one_request(lab):
    office, centre = holder(lab)

    def is_silent():
        before = metric(lab, "lease_renewals_total")
        time.sleep(1.5)
        return metric(lab, "lease_renewals_total") == before
    eventually(is_silent)
    centre.plain("echo new > top/other")
    assert metric(lab, "batches_held_by_leases_total") == 0
    assert office.plain("cat top/other").output == "new\n"
    fetches = metric(lab, "fetches_total")
    await_leases(office, "cat top/below/file")
    assert metric(lab, "fetches_total") - fetches <= 2  # for the folder that was recalled


def test_a_job_that_reads_only_what_is_leased_makes_no_guess(lab):
    office, centre = holder(lab)
    eventually(lambda: office.run(LOOKS).stats["guesses"] == 0)
    centre.plain("echo new > top/below/file")
    assert office.run("cat top/link").output == "new\n"


def test_a_build_gets_back_the_leases_on_what_it_has_rewritten(lab):
    """With no guess to ask for them, or the next `make` would end with a round trip. So each try reads another folder."""
    office, folders = lab.client("office", "20ms"), range(300)
    office.run(f"mkdir $(seq 0 {folders[-1]}); for folder in *; do echo old >$folder/kept; : >$folder/removed; done")
    await_leases(office, "cat */kept */removed")
    office.run(f"""{PYTHON} -Ic 'import os\nfor n in {folders}: os.truncate(f"{{n}}/kept", 1), os.unlink(f"{{n}}/removed")'""")
    assert any(office.run(f"sleep 0.1; cat {folder}/kept").stats["guesses"] == 0 for folder in folders)


SCRATCH_WORK = "for n in 1 2 3; do mkdir $TMPDIR/$n; cat top/link >$TMPDIR/$n/copy; cat $TMPDIR/$n/copy top/other; done"


def test_nor_does_one_that_works_in_its_temporary_folder(lab):
    office, centre = holder(lab)
    eventually(lambda: office.run(SCRATCH_WORK).stats["guesses"] == 0)
    centre.plain("echo new > top/below/file")
    assert office.run(SCRATCH_WORK).output == office.run(f": >guess; {SCRATCH_WORK}", "--chaos", "30").output == "new\ncalm\n" * 3


@pytest.mark.parametrize("flags", [[], ["--chaos", "30"]], ids=["ahead", "chaos"])
def test_a_command_may_guess_as_it_is_started_after_many_that_did_not(lab, flags):
    """By then their parent starts them without a checkpoint. The last one's output is opened before its execve."""
    office, centre = holder(lab)
    (lab.scratch / "program.py").write_text("""import os
for n in range(41):
    name = "log" if n == 40 else os.environ["TMPDIR"] + "/log"
    opening = os.POSIX_SPAWN_OPEN, 1, name, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644
    command = ["cat", os.environ["TMPDIR"] + "/log"] if n == 40 else ["echo", str(n)]
    assert os.waitpid(os.posix_spawnp(command[0], command, os.environ, file_actions=[opening]), 0)[1] == 0
""")
    office.run(f"{PYTHON} {lab.scratch}/program.py", *flags)
    assert centre.plain("cat log").output.split() == [str(n) for n in range(40)]


def test_nor_does_one_that_stores_to_a_mapped_local_file_and_it_sees_what_is_saved_meanwhile(lab):
    """A JVM keeps its counters so. An outsider tells it through that mapping that the file has changed."""
    office, centre = holder(lab)
    (counters := lab.scratch / "counters").write_text("..")
    (lab.scratch / "program.py").write_text(f"""import mmap, os, sys
pages = mmap.mmap(os.open("{counters}", os.O_RDWR), 2)
for _ in range(200):
    text, pages[0] = open(sys.argv[1] + "/top/below/file").read(), ord(".")
pages[0] = ord("r")
while pages[1] != ord("w"): pass
print(text + open(sys.argv[1] + "/top/below/file").read(), end="")""")
    await_leases(office, LOOKS)
    job = office.start(f"{PYTHON} {lab.scratch}/program.py {office.mount}")
    eventually(lambda: counters.read_text() == "r.")
    centre.plain(f"echo new >top/below/file; printf rw 1<>{counters}")
    assert job.finish().output == "old\nnew\n" and job.stats["batches"] < 200


def test_a_colleagues_lease_that_is_not_being_used_rolls_nobody_back(lab):
    office, centre = holder(lab)
    script = "echo ready; read; sleep 0.1; echo new > top/below/file; : > top/new; stat top/below/file top/new"
    job = centre.start(f"ls -lR > /dev/null; {script}", stdin=subprocess.PIPE)
    job.read_line(), await_leases(office, LOOKS), job.tell()
    assert job.finish().stats["wrong_guesses"] == 0 and metric(lab, "batches_held_by_leases_total") > 0


def test_a_job_guesses_what_it_reads_after_a_write_of_its_own(lab):
    """Two jobs each raise a flag and then look for the other's. They must not both miss."""
    clients = lab.client("office", "20ms"), lab.client("centre", "20ms")
    clients[0].plain("mkdir 0 1")
    jobs = [client.start(f"echo ready; read; : > {number}/flag; test -e {1 - number}/flag || echo missed", stdin=subprocess.PIPE)
            for number, client in enumerate(clients)]
    for job, client in zip(jobs, clients):
        job.read_line(), await_leases(client, "ls 0 1")
    for job, client in zip(jobs, clients):
        client.plain("ls 0 1"), job.tell()
    assert [job.finish().output for job in jobs].count("missed\n") < 2


def test_a_leased_read_does_not_overtake_a_name_that_was_guessed_before_it(lab):
    office, centre = lab.client("office", "20ms", user="1234:1234"), lab.client("centre")
    centre.plain(f"{TREE}; mkdir -m 711 locks")  # which cannot be leased, as it cannot be listed
    await_leases(office, LOOKS)

    def guesses(script):
        return office.run(script).stats["guesses"]
    eventually(lambda: guesses("read < top/other") == 0)
    guesses("test ! -e locks/lock")
    assert eventually(lambda: guesses("test ! -e locks/lock; read < top/other") > guesses("read < top/other; test ! -e locks/lock"))


@pytest.mark.parametrize("reader", ["plain", "run"])
def test_an_edit_is_newer_than_what_its_own_machine_built_under_a_lease_meanwhile(lab, reader):
    office, centre = holder(lab)
    built = lab.scratch / "object"
    job = office.start("echo ready; read; echo new > top/below/file", stdin=subprocess.PIPE)
    job.read_line()
    eventually(lambda: office.run("cat top/below/file").stats["guesses"] == 0)
    supervisor = int(open(f"/proc/{job.process.pid}/task/{job.process.pid}/children").read().split()[0])
    os.kill(supervisor, signal.SIGSTOP)
    job.tell(), time.sleep(0.3)
    getattr(office, reader)(f"cat top/below/file > {built}")
    os.kill(supervisor, signal.SIGCONT), job.finish()
    assert built.read_text() == "old\n"
    assert (centre.mount / "top/below/file").stat().st_mtime_ns > built.stat().st_mtime_ns


def test_a_core_file_leaves_out_the_table_of_leases(lab):
    """A process that has looked for a lease maps LeaseUses, of 24 MiB."""
    job = lab.client("client").run("ulimit -c unlimited; sh -c 'kill -ABRT $$' || stat -c %s core*")
    assert 0 < int(job.output) < 32 << 20


def edit_behind_a_cut(lab, edit, name, read, is_heard=True):
    """Returns how many processes of a job that has seen the time of its edit are rolled back for a colleague's leased read."""
    office, centre = lab.client("office"), lab.client("centre")
    office.run("echo old >source; echo calm >other; mkdir many; touch $(seq -f many/%g 1500); cat source many/1; ls")
    job = office.start(f"echo ready; read; {edit}; stat -c %y {name}", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell(), await_rest(job)
    await_leases(centre, read)
    is_heard or centre.link("--cut")
    office.link("--heal"), job.finish(), centre.link("--heal")
    assert job.output == centre.plain(f"stat -c %y {name}").output
    return job.stats["processes_rolled_back"]


@pytest.mark.parametrize("name", ["source", "new"])
def test_a_colleagues_leased_read_of_another_file_rolls_nobody_back(lab, name):
    assert edit_behind_a_cut(lab, f"echo new >{name}", name, "cat other") == 0


@pytest.mark.known_bug("B13", race=True)
@pytest.mark.parametrize("edit, is_heard", [("echo new >source", False), ("echo new >saved; mv saved source", True)], ids=["silent", "rename"])
def test_nor_does_a_holder_that_cannot_say_what_it_has_read(lab, edit, is_heard):
    """One that is cut off may have read anything. And none keeps count of which names it has found, which a rename may replace."""
    assert edit_behind_a_cut(lab, edit, "source", "cat other", is_heard) == 0


@pytest.mark.parametrize("name, read", [("source", "cat source other"), ("new", "[ ! -e new ]; cat other"), ("new", "ls; cat other"),
                                        ("many/1", "cat many/1 many/???*")],
                         ids=["file", "absent name", "listing", "more files than are named"])
def test_a_colleagues_leased_read_of_the_same_fact_gives_an_edit_a_later_time(lab, name, read):
    assert edit_behind_a_cut(lab, f"echo new >{name}", name, read) > 0
