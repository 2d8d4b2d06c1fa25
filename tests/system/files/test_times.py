"""The time on a saved file never lets `make` take a stale object for a new one (journal/times.md)."""
import os
import subprocess
import time

import pytest
from harness import PYTHON, eventually, local
from harness.lab import BIN
from harness.stale import await_rest

PROJECT = r"printf 'object: source\n\tcp source object\n' > Makefile; echo old > source; cat Makefile source; ls"
EDITS = {"in place": "echo new > source",
         "appended": "echo new >> source",
         "by sed": "sed -i s/old/new/ source",
         "made anew": "rm source; echo new > source",
         "renamed in a later batch": "echo new > draft; sleep 0.4; mv draft source"}


def edit_behind_a_cut_link(office, script):
    """Returns the job once it has done all that it can without the server."""
    job = office.start(f"echo ready; read; {script}", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell()
    time.sleep(0.6), await_rest(job)
    return job


@pytest.mark.parametrize("edit, builder", [*((edit, "run") for edit in EDITS), ("in place", "plain"), ("by sed", "plain")])
def test_an_edit_that_is_saved_late_is_newer_than_what_was_built_meanwhile(lab, edit, builder):
    office, build = lab.client("office"), getattr(lab.client("centre"), builder)
    office.run(PROJECT)
    job = edit_behind_a_cut_link(office, EDITS[edit])
    assert build("make -s; cat object").output == "old\n"
    office.link("--heal"), job.finish()
    assert build("make -s; cmp source object; tail -1 object; make -q").output == "new\n"


@pytest.mark.lab(leases=True)
@pytest.mark.parametrize("reader", ["an empty cache", "a read lease"])
def test_a_read_that_was_no_guess_counts_too(lab, reader):
    office, centre, built = lab.client("office"), lab.client("centre"), lab.scratch / "object"
    office.run(f"mkdir -p deep/below; cd deep/below; {PROJECT}")
    source = centre.mount / "deep/below/source"
    if reader == "a read lease":
        time.sleep(1.1)  # only what has not just changed is leased
        job = office.start("cd deep/below; cat source; read; echo new > source", stdin=subprocess.PIPE)
        job.read_line(), office.link("--cut")
        for number in range(6000):
            source.read_text()
            if number == 3000:
                job.tell()
    else:
        job = edit_behind_a_cut_link(office, "echo new > deep/below/source")
    built.write_text(source.read_text())
    office.link("--heal"), job.finish()
    assert built.read_text() == "old\n" and source.stat().st_mtime_ns > built.stat().st_mtime_ns


def test_the_times_that_a_job_saw_stay_true_and_its_own_build_stays_done(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.run(f"{PROJECT}; make; sleep 0.01")
    job = edit_behind_a_cut_link(office, "echo new > source; make -s; stat -c %y source object")
    centre.run("cat source")
    office.link("--heal")
    assert job.finish().output == centre.plain("make -q; stat -c %y source object").output
    assert job.stats["processes_rolled_back"] > 0


@pytest.mark.lab(leases=False)  # test_leases.py has the case with leases
def test_a_late_build_that_nobody_has_overtaken_is_not_rolled_back(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.run(f"{PROJECT}; echo x > other")
    job = edit_behind_a_cut_link(office, "echo new > source; make -s; stat -c %y source object")
    centre.run("cat other; stat .")
    office.link("--heal")
    assert job.finish().output == centre.plain("make -q; stat -c %y source object").output
    assert job.stats["wrong_guesses"] == 0


def test_a_process_that_has_not_heard_of_a_late_edit_keeps_its_times(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.run(PROJECT)
    job = edit_behind_a_cut_link(office, "(sleep 0.2; echo x > own; stat -c %y own) & (sleep 0.1; echo new > source); wait")
    centre.run("cat source")
    office.link("--heal")
    assert job.finish().output == centre.plain("stat -c %y own").output and job.stats["wrong_guesses"] == 0


def test_an_object_that_is_saved_late_is_older_than_an_edit_made_meanwhile(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.run(PROJECT)
    job = office.start("text=$(cat source); echo ready; read; echo $text > object", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell(), await_rest(job)
    centre.plain("echo new > source")
    office.link("--heal"), job.finish()
    assert centre.plain("make -s; cat object").output == "new\n"


def test_a_write_that_the_mount_saves_late_is_newer_and_stat_waits_for_its_time(lab):
    office, centre = lab.client("office"), lab.client("centre")
    office.run(PROJECT)
    job = office.start_plain(f"""{PYTHON} -c 'import os
file = os.open("source", os.O_WRONLY)
print(flush=True), input(), os.write(file, b"new"), print(flush=True), print(os.fstat(file).st_mtime_ns)'""",
                             stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell(), job.read_line()
    centre.run("make")
    office.link("--heal")
    assert int(job.finish().output) == (centre.mount / "source").stat().st_mtime_ns
    assert centre.run("make -s; cat object").output == "new\n"


@pytest.mark.parametrize("skew", ["5m", "-5m"])
def test_a_skewed_clock_neither_hides_an_edit_nor_costs_rollbacks(lab, skew):
    office, centre = lab.client("office", "10ms", skew=skew), lab.client("centre")
    office.run(PROJECT)
    for number, (editor, builder) in enumerate([(office, centre), (centre, office)] * 2):
        editor.plain(f"echo {number} > source")
        job = builder.run("make -s; make -q; cat object")
        assert job.output == f"{number}\n"
    assert office.run("echo x > own; stat own").stats["wrong_guesses"] == 0


def test_a_job_gets_on_while_a_colleague_watches_all_that_it_makes(lab):
    office, centre = lab.client("office", "20ms"), lab.client("centre")
    office.run("mkdir out; ls out")
    centre.start_plain("touch watching; while true; do ls out; done > /dev/null")
    eventually((office.mount / "watching").exists)
    job = office.run("for i in $(seq 20); do echo $i > out/$i; stat -c '%n %y' out/$i; done")
    assert job.output == centre.plain("stat -c '%n %y' out/{1..20}").output


@pytest.mark.parametrize("edit", ["in place", "appended", "by sed", "made anew", "and seen"])
def test_a_local_edit_that_is_made_late_is_newer_than_what_an_outsider_built_meanwhile(lab, edit):
    office = lab.client("office")
    office.run("echo x > shared; cat shared"), local(PROJECT, lab.scratch)
    script = EDITS.get(edit, "echo new > source; stat -c %y source")
    job = edit_behind_a_cut_link(office, f"cat shared >/dev/null; cd {lab.scratch}; {script}")
    assert local("make -s; cat object", lab.scratch).output == "old\n"
    time.sleep(0.02), office.link("--heal"), job.finish()
    assert local("make -s; tail -1 object", lab.scratch).output == "new\n"
    assert job.output in ("", local("stat -c %y source", lab.scratch).output)
    assert (job.stats["wrong_guesses"] > 0) == (edit == "and seen")


def test_the_jobs_own_reads_of_a_local_file_do_not_make_its_edit_late(lab):
    office = lab.client("office")
    office.run("echo x > shared; cat shared"), local(PROJECT, lab.scratch)
    job = edit_behind_a_cut_link(office, f"cat shared >/dev/null; cd {lab.scratch}; echo new >> source; make -s; stat -c %y source")
    office.link("--heal")
    assert job.finish().output == local("make -q; stat -c %y source", lab.scratch).output and job.stats["wrong_guesses"] == 0


@pytest.mark.parametrize("edit", ["in place", "renamed in a later batch"])
def test_an_edit_that_is_delayed_across_a_failover_is_newer_than_what_was_built_before(lab, edit):
    office, centre = lab.client("office"), lab.client("centre")
    office.run(PROJECT)
    job = edit_behind_a_cut_link(office, EDITS[edit])
    assert centre.run("make -s; cat object").output == "old\n"
    lab.server(1, "kill"), lab.server(1, "start")
    office.link("--heal"), job.finish()
    assert centre.run("make -s; cat object").output == "new\n"


@pytest.mark.parametrize("fault", ["a failover", "a clock set back", "a failover to a clock that is behind"])
def test_a_job_that_writes_only_its_own_files_is_not_rolled_back_by(lab, fault):
    skew = lab.scratch / "skew"
    (lab.folder / "server-1/environment").write_text(f"LD_PRELOAD={BIN}/ahead-skewed-clock.so\nAHEAD_SKEW_LINK={skew}\n")
    lab.server(1, "kill"), lab.server(1, "start")
    office = lab.client("office")
    job = office.start("mkdir own; echo > own/notes; echo ready; read; echo x >> own/notes; echo x > own/new;"
                       "stat own/* > /dev/null; echo saved; read; echo y >> own/notes; stat -c %y own/*", stdin=subprocess.PIPE)
    job.read_line(), office.link("--cut"), job.tell(), time.sleep(0.3), await_rest(job)
    if "clock" in fault:
        os.symlink("-300", skew)
    if "failover" in fault:
        lab.server(1, "kill"), lab.server(1, "start")
    office.link("--heal"), job.read_line(), job.tell()
    assert job.finish().output.endswith(office.plain("stat -c %y own/*").output) and job.stats["wrong_guesses"] == 0


@pytest.mark.known_bug("B13", race=True)
def test_a_job_that_edits_its_own_file_just_after_the_clock_was_set_back_is_not_rolled_back(lab):
    """The edit is saved only when the time of its edit before, by the old clock, no longer lies in the future."""
    step = 8
    skew = lab.scratch / "skew"
    (lab.folder / "server-1/environment").write_text(f"LD_PRELOAD={BIN}/ahead-skewed-clock.so\nAHEAD_SKEW_LINK={skew}\n")
    lab.server(1, "kill"), lab.server(1, "start")
    office = lab.client("office")
    job = office.start("echo x >notes; echo ready; read; echo y >>notes; stat -c %y notes", stdin=subprocess.PIPE)
    job.read_line(), os.symlink(f"-{step}", skew)
    eventually(lambda: float(office.plain(": >probe; stat -c %.3Y probe; rm probe").output) < time.time() - step / 2)
    time.sleep(3)  # for the client's next ping
    office.link("--cut"), job.tell(), time.sleep(6), await_rest(job)
    office.link("--heal")
    assert job.finish().stats["processes_rolled_back"] == 0


def test_an_fsync_does_not_fail_because_the_edit_after_it_was_late(lab):
    office = lab.client("office")
    office.run("echo x > shared; cat shared"), local(PROJECT, lab.scratch)
    job = edit_behind_a_cut_link(office, f"""{PYTHON} -c 'import os
file = os.open("{lab.scratch}/source", os.O_WRONLY)
open("shared").read(), os.fsync(file), os.write(file, b"new"), print(os.fstat(file).st_mtime_ns)'""")
    assert local("make -s; cat object", lab.scratch).output == "old\n"
    time.sleep(0.02), office.link("--heal")
    assert int(job.finish().output) == (lab.scratch / "source").stat().st_mtime_ns
