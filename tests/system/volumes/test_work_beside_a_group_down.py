"""A group that is down stops only those who need its volumes."""
import os
import signal
import subprocess
import time

import pytest
from harness import BIN, PYTHON, eventually
from harness.faulty_disks import FaultyDisks
from harness.office import OfficeCache
from harness.outage import is_in_trouble
from harness.rigs.callers import python
from harness.rigs.group import TWO_SINGLE_SERVERS
from harness.rigs.mount import Watch, within
from harness.rigs.operator import ends_within

TREE = f"""{PYTHON} -c 'import os
for i in range(60):
    os.makedirs(f"rtl/block{{i}}")
    for j in range(100): open(f"rtl/block{{i}}/{{j}}.v", "w").write(f"{{i}} {{j}}")'"""


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("has_office_cache", [True, False], ids=["office_cache", "control"])
def test_a_client_with_an_office_cache_lists_a_volume_while_its_neighbours_group_is_down(lab, has_office_cache):
    """P75: a group that is down stops only what touches its volumes. P55: an office cache costs only time.

    `find projects/chip` hangs for as long as the group of projects/cpu is down, though it never goes there. The prefetcher asks
    for a folder and its siblings in one FetchTree, which the router splits by volume and which ends only when every part has.
    Until then all its folders count as "coming", and with an office cache a miss below one waits for that instead of asking."""
    centre = lab.client("centre")
    centre.plain("mkdir projects")
    lab.volume("create", "projects/chip", group=1)
    lab.volume("create", "projects/cpu", group=2)
    centre.run(TREE, cwd="projects/chip")
    lab.server(2, "kill")
    ann = OfficeCache(lab).client("ann", "20ms") if has_office_cache else lab.client("ann", "20ms")
    job = ann.start("find projects/chip -name '*.v' | wc -l")
    has_ended = ends_within(job, 20)
    lab.server(2, "start")
    assert job.finish().output == "6000\n"
    assert has_ended, "it ended only when the other group was back"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("is_a_copy", [True, False], ids=["copy", "control"])
def test_a_file_is_read_while_the_group_that_holds_its_original_is_down(lab, is_a_copy):
    """P75: a group that is down stops only what touches its volumes.

    home/lib, in group 1, is a copy of tools/lib, in group 2. Somebody is reading the original when group 2 goes down. Every
    read of the copy on that client then hangs until the group is back. The client notes the blocks that are on their way by
    their hashes alone, and a reader who misses one that is "coming" does not ask for it, even if it was asked of another
    volume."""
    lab.volume("create", "tools", group=2)
    lab.client("centre").plain("mkdir home; head -c 40M /dev/urandom >tools/lib;"
                               + ("cp tools/lib home/lib" if is_a_copy else "head -c 40M /dev/urandom >home/lib"))
    ann = lab.client("ann", "20ms")
    neighbour = ann.start_plain(
        "exec 3<tools/lib; head -c 1M <&3 >/dev/null; echo; read; cat <&3 >/dev/null", stdin=subprocess.PIPE
    )
    neighbour.read_line()
    lab.server(2, "kill")
    neighbour.tell()
    time.sleep(1)
    reader = ann.start_plain("md5sum home/lib")
    has_ended = ends_within(reader, 20)
    lab.server(2, "start")
    reader.finish()
    assert has_ended, "it ended only when the other group was back"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize(
    "earlier, later",
    [
        ("flock tools/lock true", "echo line >&3"),
        ("flock tools/lock true", "touch home/new"),
        ("cat tools/lock", "echo line >&3; touch home/new"),
    ],
    ids=["inherited_log", "plain_program", "control"],
)
def test_a_job_that_has_released_its_lock_does_not_need_that_locks_group(lab, earlier, later):
    """P75: a group that is down stops only what touches its volumes.

    A job, such as a day's `ahead shell`, has once locked a file in group 2 and released it. When that group is down, all that
    the job changes through the mount hangs, in any volume: its output to an inherited log, and the work of its plain programs.
    The job's stream stays a guard of those changes for the job's life, and a guard that holds no lock is looked up where it
    last took one."""
    lab.volume("create", "tools", group=2)
    ann = lab.client("ann", "20ms", settings=['plain_programs = ["touch"]'])
    ann.plain("mkdir home; touch tools/lock")
    job = ann.start_plain(
        f"exec 3>home/log; {BIN}/ahead run -- bash -c '{earlier}; echo ready; read; {later}'", stdin=subprocess.PIPE
    )
    assert job.read_line() == "ready\n"
    lab.client("bob").plain("flock -w 5 tools/lock true")  # it has been released
    lab.server(2, "kill")
    job.tell()
    has_ended = ends_within(job, 20)
    lab.server(2, "start")
    job.finish()
    assert has_ended, "it ended only when the other group was back"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("server_lives", [True, False], ids=["hung_disk", "control"])
def test_a_group_whose_disk_hangs_delays_writers_in_other_groups_for_a_second_at_most(lab, server_lives):
    """P75: a group that is down delays other writers by at most 1 s, once.

    The disk of group 2, a single server, hangs while it saves a batch that has read tools/header in group 1. A colleague's
    write to that header, on healthy servers, then hangs for as long as that disk does. The read lock is kept until the batch is
    saved, and lapses only if its holder falls silent, but a sequencer whose log is stuck goes on sending probes. In the control
    that server is stopped as well."""
    lab.volume("create", "work", group=2)
    disks = FaultyDisks(lab)
    ann, bob = lab.client("ann", "20ms"), lab.client("bob")
    bob.plain("mkdir tools; echo one >tools/header")
    build = ann.start("cat tools/header >work/a; echo ready; read; cat tools/header >work/b", stdin=subprocess.PIPE)
    assert build.read_line() == "ready\n"
    disks.hang(2)
    build.tell()
    time.sleep(2)
    if not server_lives:
        lab.server(2, "pause")
    writer = bob.start_plain("echo two >tools/header")
    has_ended = ends_within(writer, 20)
    disks.heal(2)
    if not server_lives:
        lab.server(2, "resume")
    writer.finish()
    assert has_ended, "it ended only when the other group's disk was back"


@pytest.mark.lab(servers=2, groups=2, leases=True, settings=['lock_lease = "5s"'])
@pytest.mark.parametrize("last_step", ["echo text >tools/file", "true"], ids=["waiting_for_the_other_group", "control"])
def test_a_killed_jobs_lock_passes_on_while_another_group_is_down(lab, last_step):
    """P75: a group that is down stops only what touches its volumes. P42: locks end with their holder.

    A job holds a lock in group 1, and hangs on group 2, which is down. Its user kills it. Its lock stays until that group is
    back or the client's `patience` (300 s) is over, and `lock_lease` does not help. The stream is ended in no volume until
    every volume has answered all its batches, even though those have expired and can never be saved."""
    lab.volume("create", "tools", group=2)
    ann, bob = lab.client("ann", "20ms"), lab.client("bob")
    ann.plain("mkdir home; touch home/lock; echo ready >tools/file")
    job = ann.start(f"exec 3>home/lock; flock 3; cat tools/file; read; {last_step}; sleep 100", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    lab.server(2, "kill")
    job.tell()
    time.sleep(2)
    job.kill()
    job.finish(None)
    waiter = bob.start_plain("flock home/lock true")
    has_ended = ends_within(waiter, 25)
    lab.server(2, "start")
    waiter.finish()
    assert has_ended, "the dead job's lock passed on only when the other group was back"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("neighbours_folder", ["tools/bin", "home"], ids=["neighbour_in_that_group", "control"])
def test_dot_dot_follows_a_colleagues_move_while_another_group_is_down(lab, neighbours_folder):
    """P75: a group that is down stops only what touches its volumes. P38 and mount.md: work in a folder that somebody else
    moves goes on, and `..` and getcwd learn of the move within one or two round trips.

    Some idle process has its working folder in group 2, which is down, and the client reconnects to group 1. From then on, in a
    folder of group 1 that a colleague has moved, `ls ..` gives ESTALE and `pwd -P` the old path. After a reconnect the one
    thread that corrects the kernel's folders checks all working folders in one batch, and waits for it."""
    lab.volume("create", "tools", group=2)
    ann, bob = lab.client("ann", "20ms"), lab.client("bob")
    ann.plain("mkdir -p home/old/work home/new tools/bin; touch home/new/marker")
    ann.start_plain("sleep 100", cwd=neighbours_folder)
    shell = ann.start_plain("ls ..; read; /bin/pwd -P; ls ..", cwd="home/old/work", stdin=subprocess.PIPE)
    assert shell.read_line() == "work\n"
    lab.server(2, "kill")
    lab.server(1, "kill")  # any failover or broken connection will do
    lab.server(1, "start")
    ann.plain("touch home/reconnected")
    bob.plain("mv home/old/work home/new/work")
    time.sleep(5)
    shell.tell()
    shell.finish(None, timeout=30)
    lab.server(2, "start")
    assert (shell.output, shell.errors) == (f"{ann.mount}/home/new/work\nmarker\nwork\n", "")


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("earlier", ["chmod 775 tools", "true"], ids=["after_a_failed_chmod", "control"])
def test_a_folder_above_healthy_volumes_can_be_closed_while_another_group_is_down(lab, earlier):
    """P75: a group that is down stops only what touches its volumes. volumes.md: those who change folders above volumes take
    turns of at most 3 s.

    A chmod of a folder above a volume that is down fails, as documented. But from then on, for as long as that group is down,
    every chmod, chown or setfacl of any other folder above a volume fails too, with EBUSY. A volume has one WallChange at a
    time, and the one that was given up stays in its last stage until every volume below has heard so."""
    ann = lab.client("ann", "20ms")
    ann.plain("mkdir tools home")
    lab.volume("create", "tools/eda", group=2)
    lab.volume("create", "home/ann", group=1)
    lab.server(2, "kill")
    ann.plain(earlier, status=None)
    ann.plain("chmod 700 home")


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("is_group_down", [True, False], ids=["another_group_is_down", "control"])
def test_a_flock_is_free_once_its_holder_has_ended_while_another_group_is_down(lab, is_group_down):
    """P42, P75, and mount.md: a flock that is released by closing lingers for half a round trip, and whoever tries it meanwhile
    waits for that.

    While any program on a client waits for group 2, which is down, a colleague's `flock -n` in group 1 finds a lock taken whose
    holder on that client has ended. The last close warns the servers of the release only if no volume at all is in trouble."""
    lab.volume("create", "tools", group=2)
    ann, bob = lab.client("ann", "400ms"), lab.client("bob")
    bob.plain("mkdir home; touch home/lock tools/file")
    ann.plain("ls home tools")
    if is_group_down:
        lab.server(2, "kill")
        ann.start_plain("touch tools/file")
        eventually(lambda: is_in_trouble(ann))
    ann.plain("flock home/lock true")
    status = bob.plain("flock -n home/lock true", status=None).status
    lab.server(2, "start")
    assert status == 0, "the lock was called taken after its holder had ended"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("last_read", ["tools", "home"], ids=["last_used_that_group", "control"])
def test_a_job_writes_a_healthy_volume_while_a_neighbour_waits_for_another_group(lab, last_read):
    """P75: a group that is down stops only what touches its volumes.

    A job, such as an idle `ahead shell`, last used group 2 and has had its verdict. That group goes down, and some other
    program on the client waits for it. All that the job does from then on hangs, in any volume. Every job is told of any
    volume's trouble, and then sends nothing until an empty batch has been answered. That batch goes to the volume of the job's
    last one."""
    lab.volume("create", "tools", group=2)
    ann = lab.client("ann", "20ms")
    ann.plain("mkdir home; touch tools/log home/log")
    job = ann.start(f"echo text >>{last_read}/log; echo ready; read; echo text >home/new", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    lab.server(2, "kill")
    ann.start_plain("touch tools/other")
    eventually(lambda: is_in_trouble(ann))
    job.tell()
    has_ended = ends_within(job, 20)
    lab.server(2, "start")
    job.finish()
    assert has_ended, "it ended only when the other group was back"


@TWO_SINGLE_SERVERS
@pytest.mark.parametrize("has_outage_been_noticed", [True, False], ids=["after_two_seconds", "control"])
def test_a_job_starts_and_saves_in_a_healthy_volume_while_group_1_is_down(lab, has_outage_been_noticed):
    """The same with no neighbour. A new job's empty batch goes to the root volume, so once the client has noticed that group 1
    is down, no job that is started in a volume of group 2 saves or shows anything. One that is started a moment earlier
    does."""
    lab.volume("create", "work", group=2)
    ann = lab.client("ann", "20ms")
    ann.run("echo text >old; ls", cwd="work")
    shell = ann.start_plain(f"echo ready; read; {BIN}/ahead run -- sh -c 'echo text >new'", cwd="work", stdin=subprocess.PIPE)
    assert shell.read_line() == "ready\n"
    lab.server(1, "kill")
    if has_outage_been_noticed:
        eventually(lambda: is_in_trouble(ann))
    shell.tell()
    has_ended = ends_within(shell, 20)
    lab.server(1, "start")
    shell.finish()
    assert has_ended, "it ended only when group 1 was back"


@TWO_SINGLE_SERVERS
def test_a_lock_around_a_killed_job_passes_on_while_another_group_is_down(lab):
    """P75, P42. The mount releases it only after the batches of the job, which have expired."""
    lab.volume("create", "tools", group=2)
    ann = lab.client("ann", "20ms")
    ann.plain("touch lock; echo ready >tools/file")
    script = f"flock lock {BIN}/ahead run -- sh -c 'cat tools/file; read line; echo text >tools/file; sleep 1000'"
    job = ann.start_plain(script, stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    lab.server(2, "kill")
    job.tell()
    eventually(lambda: is_in_trouble(ann))
    job.kill()
    lab.client("bob").plain("flock lock true", timeout=100)


@pytest.mark.lab(servers=2, groups=2, leases=False)
@pytest.mark.parametrize("is_outage_known", [False, True], ids=["sent", "held back"])
def test_a_job_goes_on_once_its_reader_of_a_group_that_is_down_has_been_ended(lab, is_outage_known):
    """P75. So it is in `ahead shell` after Ctrl-C. The reader's guesses have been cancelled, and their verdict never comes."""
    lab.volume("create", "tools", group=2)
    ann = lab.client("ann", "20ms")
    ann.plain("echo ready >tools/file")
    reader = "sh -c 'echo $$; read line; exec sleep 1000 <tools/file'"
    job = ann.start(f"cat tools/file; {reader} || echo saved >note", stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    pid = int(job.read_line())
    lab.server(2, "kill")
    if is_outage_known:
        ann.start_plain("touch tools/other")
        eventually(lambda: is_in_trouble(ann))
    job.tell()
    eventually(lambda: "waiting" in job.errors)
    os.kill(pid, signal.SIGTERM)
    job.finish(timeout=100)
    assert ann.plain("cat note").output == "saved\n"


@pytest.mark.lab(group_down=True, leases=False)
def test_a_job_on_a_slow_link_hears_nothing_of_a_group_that_it_does_not_use(lab):
    """P75."""
    ann = lab.client("ann")
    ann.link("--rtt", "1500ms")
    assert "volume 1" not in ann.run("echo one >f; echo two", status=None).errors


@pytest.mark.lab(leases=True, servers=2, groups=2)
@pytest.mark.parametrize("pages", [pytest.param(1000, id="1000 pages"), pytest.param(100, id="control")])
def test_stores_to_a_group_that_is_down_stop_no_other_volume(lab, pages):
    """P75: a group that is down stops only what touches its volumes. P42: a closed file's flock is free.

    A program has stored to 1,000 scattered pages of a mapped file whose group is down, and calls msync. Until that group is
    back, no file of the sound volume can be read or run, SQLite hangs there, and a flock stays taken after its holder has
    ended.

    Each WRITE of pages is answered only once it is saved, and the kernel has at most `max_background` = 256 requests on the way
    for the whole mount. Reads through the page cache, other files' pages and every RELEASE queue behind them."""
    lab.volume("create", "sim", group=2)
    office = lab.client("office", rtt="10ms")
    office.plain("truncate -s 64M sim/waves; seq 1000000 >notes; cp /bin/true program; touch lock")
    mapper = office.start_plain(python(lab, f"""
        view = mmap.mmap(os.open("sim/waves", os.O_RDWR), 0)
        for page in range({pages}): view[page * 8192]
        print(); input()
        for page in range({pages}): view[page * 8192] = 1
        print(); view.flush()"""), stdin=subprocess.PIPE)
    mapper.read_line(), lab.server(2, "kill"), mapper.tell(), mapper.read_line(), time.sleep(3)
    others = [
        office.start_plain(script) for script in ("cat notes >/dev/null", "./program", "flock lock true; flock -w 10 lock true")
    ]
    within(20, lambda: all(other.process.poll() is not None for other in others))
    statuses = {other.script: other.process.poll() for other in others}
    lab.server(2, "start"), mapper.finish()
    assert statuses == dict.fromkeys(statuses, 0)


@pytest.mark.lab(leases=True, servers=2, groups=2)
@pytest.mark.parametrize("is_down", [pytest.param(True, id="group 2 down"), pytest.param(False, id="control")])
def test_a_group_that_is_down_silences_no_watch_in_another_volume(lab, is_down):
    """P75, P195. Folders in two volumes are watched. Group 2 is down, and the client reconnects to group 1. From then on the
    watch in group 1's volume hears nothing.

    After any gap, Watchers::catch_up asks for every watched folder on the one thread that plays all echoes, and waits for
    each."""
    lab.volume("create", "sim", group=2)
    office, centre = lab.client("office", rtt="10ms"), lab.client("centre")
    centre.plain("mkdir rtl sim/out")
    watch = Watch(office, "rtl sim/out")
    if is_down:
        lab.server(2, "kill")
    lab.server(1, "stop"), lab.server(1, "start"), office.plain("ls rtl"), time.sleep(2)
    centre.plain("touch rtl/new")
    assert within(20, lambda: "CREATE new" in watch.heard())
