"""Hard links, wide directories, a running job's files and trees beyond the table are leased too, and never stale."""
import os
import subprocess
import time

import pytest
from harness import PYTHON, eventually
from harness.rigs.leases import await_leases, metric, questions

pytestmark = pytest.mark.lab(leases=True)

# Changes by the file's other name, each with what `stat` then shows: its links, size and mode.
BY_THE_OTHER_NAME = {"echo more >>packages/tool": "2 9 644", "chmod 755 packages/tool": "2 4 755", "rm packages/tool": "1 4 644",
                     "ln packages/tool third": "3 4 644", "touch new; mv new packages/tool": "1 4 644"}
LOOK = "stat -c '%h %s %a' environment/tool"


def make(count, call):
    return f"""{PYTHON} -c 'import os
for name in map(str, range({count})): {call}'"""


@pytest.mark.parametrize("writer", ["a colleague", "the mount", "a job"])
def test_a_hard_linked_file_is_leased_and_shows_changes_by_its_other_name(lab, writer):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.plain(f"umask 22; for n in $(seq 0 {len(BY_THE_OTHER_NAME)}); do (mkdir -p $n/packages $n/environment; cd $n;"
                 "echo old >packages/tool; ln packages/tool environment); done")
    write = {"a colleague": centre.plain, "the mount": office.plain, "a job": office.run}[writer]
    for number, (change, shown) in enumerate(BY_THE_OTHER_NAME.items()):
        await_leases(office, f"cd {number}; {LOOK}")
        write(change, cwd=str(number))
        assert office.plain(LOOK, cwd=str(number)).output == f"{shown}\n", change


def test_a_directory_of_over_20000_files_is_leased_as_it_is_walked(lab):
    office, centre = lab.client("office", "10ms"), lab.client("centre")
    centre.run("mkdir wide; cd wide; " + make(20_500, 'open(name, "w").close()'))
    look = "ls -U wide | sed -n '1,3000s|^|wide/|p' | xargs stat -c %s"
    await_leases(office, "ls -U wide >/dev/null")
    assert questions(office, look) < 1000
    await_leases(office, look)
    centre.plain("echo new >wide/$(ls -U wide | sed -n 2000p)")
    assert office.plain(f"{look} | grep -vx 0").output == "4\n"


def test_the_files_of_a_colleagues_running_job_are_leased_and_its_next_write_is_seen(lab):
    office, centre = lab.client("office", "10ms"), lab.client("centre")
    files = make(3000, 'open(name, "w").close()')
    job = centre.start(f"mkdir new; cd new; {files}; echo; read -r _; echo new >2222; echo; read -r _", stdin=subprocess.PIPE)
    job.read_line()
    await_leases(office, "ls new >/dev/null")
    assert questions(office, "stat new/* >/dev/null") < 1000
    await_leases(office, "stat new/* >/dev/null")
    job.tell(), job.read_line()
    assert office.plain("stat -c %s new/2222").output == "4\n"
    job.tell(), job.finish()


# It prints how many changes it has saved, each time that it is asked. File 0 is at least that long from then on.
KEEPS_CHANGING = """{python} -uc 'import os, select, sys
for count in range(1, 10**9):
    with open("busy/0", "ab") as file: file.write(b"x")
    {also}
    if select.select([0], [], [], 0.01)[0]: print(count if input() == "" else sys.exit())'"""


@pytest.mark.parametrize("also", ["pass", 'os.mkdir("busy/new"), os.rmdir("busy/new")'], ids=["content", "names"])
def test_a_directory_that_a_colleague_keeps_changing_is_leased_for_a_turn_and_never_stale(lab, also):
    office, centre = lab.client("office", "60ms"), lab.client("centre")
    centre.run("mkdir busy; cd busy; " + make(300, 'open(name, "w").close()'))
    writer = centre.start_plain(KEEPS_CHANGING.format(python=PYTHON, also=also), stdin=subprocess.PIPE)
    writer.tell(), writer.read_line()
    round_trips = 0
    for name in os.listdir(office.mount / "busy"):
        began = time.monotonic()
        os.path.exists(office.mount / "busy" / name)
        round_trips += time.monotonic() - began >= 0.06
    assert round_trips < 150
    if also != "pass":
        return  # the next turn is some seconds away

    office.start_plain("while :; do stat busy/{1..299} >/dev/null; done")
    turns = metric(lab, "batches_held_by_leases_total")
    while metric(lab, "batches_held_by_leases_total") == turns:
        for _ in range(5):
            writer.tell()
            assert int(writer.read_line()) <= (office.mount / "busy/0").stat().st_size


def test_a_walk_beyond_the_table_gives_back_the_leases_that_it_has_left_behind(lab):
    office, centre = lab.client("office", "2ms"), lab.client("centre")
    centre.run("mkdir tree first; touch first/file; cd tree; " + make(17_000, 'os.makedirs(f"{int(name) % 100}/{name}")'))
    await_leases(office, "stat first/file")
    office.run("find tree")
    assert questions(office, "test $(find tree -type d | wc -l) = 17101") < 17_000
    assert metric(lab, "leased_folders") < 16 * 1024
    centre.plain("echo new >first/file")
    assert office.plain("stat -c %s first/file").output == "4\n"
    await_leases(office, "stat first/file; ls tree/7/7 tree/99/16999")


@pytest.mark.parametrize("is_path_leased", [False, True], ids=["at once", "under a leased path"])
def test_a_job_that_copies_a_tree_to_local_disk_gets_leases_ahead(lab, is_path_leased):
    """Each mkdir waits for the guesses before it, so the job would pay a round trip for each directory."""
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    centre.run("mkdir tree; cd tree; " + make(600, 'os.mkdir(name), open(name + "/file", "w").write(name)'))
    centre.daemon("stop")
    if is_path_leased:
        await_leases(office, "ls tree >/dev/null")
    office.run(f"cp -r $(ls -U tree | sed -n '1,100s|^|tree/|p') {lab.scratch}")
    eventually(lambda: metric(lab, "leased_folders") > 120, 30)
    assert [copy.read_text() == copy.parent.name for copy in lab.scratch.glob("*/file")] == [True] * 100
