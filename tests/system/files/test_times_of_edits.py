"""Times and listings that decide what `make` builds."""
import os
import subprocess

import pytest
from harness.controls import job_or_waiting
from harness.rigs.cut_link import PROJECT, behind_a_cut_link, python_program
from harness.rigs.order import skew_clock

BUILD_AND_EDIT = """import os, sys, time
def put(path, text):
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(file, text), os.close(file), time.sleep(0.004)
progress = os.open("progress", os.O_WRONLY | os.O_CREAT, 0o644)
for number in range(900):
    put(f"out/{number}", b"old\\n")
    if sys.argv[1] != "control": os.pwrite(progress, b"%04d" % number, 0)
    put(f"in/{number}", b"new\\n")"""


@pytest.mark.parametrize("case", ["progress", "control"])
def test_one_program_that_writes_two_files_in_turn_leaves_the_second_newer(lab, case):
    """P1, P32: one thread writes an object and then edits its source, so the source is the newer. A colleague lists the objects
    now and then, and the program also overwrites a small file, whose writes may be merged."""
    office, centre = lab.client("office", "60ms"), lab.client("centre")
    centre.run("mkdir in out; for number in {0..899}; do echo old >in/$number; done"), office.run("ls -lR >/dev/null")
    centre.start_plain("while true; do ls out; sleep 0.4; done >/dev/null")
    office.run(python_program(lab, BUILD_AND_EDIT, case))
    (centre.mount / "Makefile").write_text("all: $(patsubst in/%,out/%,$(wildcard in/*))\nout/%: in/%\n\tcp $< $@\n")
    assert centre.run("make -s -j3; grep -l old out/* || true").output.split() == []


@pytest.mark.parametrize("case", ["TMPDIR", "private", "control"])
def test_a_temporary_source_that_is_edited_after_its_object_is_the_newer(lab, case):
    """P1, P104: one shell builds an object on the share from a source in $TMPDIR or a private folder, changes that source, and
    runs `make`. A colleague's `ls -l` has had the object restamped."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(PROJECT), office.run("ls -l; cat * >/dev/null")
    folder, flags = (lab.scratch / "private", ["--private", lab.scratch / "private"]) if case == "private" else ("$TMPDIR", [])
    (lab.scratch / "private").mkdir()
    job = behind_a_cut_link(office, f"""export S={folder}/source; echo old >$S; read text <$S; echo $text >object
        sleep 0.05; echo new >$S; sleep 0.05; make -s; cat object; rm $S""", *flags)
    if case != "control":
        centre.plain("ls -l")
    office.link("--heal")
    assert job.finish().output == "new\n"


@pytest.mark.parametrize("place", ["TMPDIR", "private", "public"])
def test_a_local_edit_that_is_made_just_after_a_restamp_is_the_newer(lab, place):
    """P1, P104. The kernel stamps it, by a clock that is up to a tick behind the server's. On a busy machine it is much less, so
    the server's clock is put ahead."""
    skew_clock(lab, 1, 0.009)
    office, centre = lab.client("office"), lab.client("centre")
    (folder := lab.scratch / "local").mkdir()
    centre.plain(PROJECT)
    for number in range(3):
        office.run("ls -l; cat * >/dev/null")
        job = behind_a_cut_link(office, f"""S={"$TMPDIR" if place == "TMPDIR" else folder}/{number}
            echo old >object; sleep 0.05; echo new >$S; [[ $S -nt object ]] && echo newer; rm $S""",
                                *["--private", folder] * (place == "private"))
        centre.plain("ls -l"), office.link("--heal")
        assert job.finish().output == "newer\n"


@pytest.mark.parametrize("case", ["a colleague looks", "control"])
def test_a_rename_keeps_the_time_of_its_file(lab, case):
    """P1, P32, P53: the times that a program saw stay true, and `mv` changes none. One script builds a draft, edits the source,
    and renames the draft. Those are delayed, and a colleague has looked at the target's name."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(PROJECT), office.run("ls -l; cat * >/dev/null")
    job = behind_a_cut_link(
        office, "cp source draft; stat -c %y draft; sleep 0.1; echo new >source; sleep 0.3; mv draft object; stat -c %y object"
    )
    if case != "control":
        centre.plain("ls -l object")
    office.link("--heal")
    before, after = job.finish().output.splitlines()
    assert (centre.plain("make -s; cat object").output, after) == ("new\n", before)


def test_a_draft_that_is_renamed_late_stays_older_than_the_edit_that_followed_it(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(PROJECT), office.run("ls -l; cat * >/dev/null")
    job = behind_a_cut_link(office, "cp source draft; sleep 0.1; echo new >source; sleep 0.3; mv draft object")
    centre.plain("ls -l object"), office.link("--heal"), job.finish()
    assert centre.plain("make -s; cat object").output == "new\n"


def test_a_source_that_is_overwritten_before_and_after_its_object_is_the_newer(lab):
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(PROJECT), office.run("ls -l; cat * >/dev/null")
    job = behind_a_cut_link(office, python_program(lab, """import os
source, built = os.open("source", os.O_WRONLY), os.open("object", os.O_WRONLY)
os.pwrite(source, b"mid", 0), os.pwrite(built, b"mid", 0), os.pwrite(source, b"new", 0)"""))
    centre.plain("ls -l object"), office.link("--heal"), job.finish()
    assert centre.plain("make -s; cat object").output == "new\n"


SWAPS = {"a folder": "mkdir stage/new; echo new >stage/new/header; mv include stage/old; mv stage/new include",
         "a symlink": "echo new >stage/second; ln -sfn ../stage/second include/header",
         "a folder, later": "mkdir stage/new; echo new >stage/new/header; sleep 0.3; mv include stage; mv stage/new include",
         "a symlink, later": "echo new >stage/second; sleep 0.3; rm include/header; ln -s ../stage/second include/header",
         "two drafts": "echo new >stage/header; echo >stage/other; sleep 0.3; mv stage/header stage/other include",
         "control": "echo new >stage/header; mv stage/header include/header"}


@pytest.mark.parametrize("swap", SWAPS)
def test_an_edit_that_is_swapped_in_late_is_newer_than_what_was_built_meanwhile(lab, swap):
    """P32: so it is if it is published by renaming its folder or by replacing a symlink, as generators and installers do. The
    control renames the file."""
    office, centre = lab.client("office"), lab.client("centre")
    centre.plain(f"{PROJECT}; mkdir include stage; echo old >include/header"), office.run("ls -lR; cat include/header")
    job = behind_a_cut_link(office, SWAPS[swap])
    assert centre.run("make -s S=include/header; cat object").output == "old\n"
    office.link("--heal"), job.finish()
    assert centre.run("make -s S=include/header; cat include/header object").output == "new\nnew\n"


@job_or_waiting
def test_an_unchanged_folder_is_listed_in_the_same_order_each_time(lab, flags):
    """P1, P104. Or `$(shell find rtl)` would give every run another order of compilation, and two archives of one tree would
    differ."""
    office = lab.client("office")
    office.plain(
        """mkdir rtl; for width in $(seq 12)
        do printf '`ifndef WIDTH\\n`define WIDTH %d\\n`endif\\n' $width >rtl/unit$width.v; done"""
    )
    script = "cat $(find rtl -name '*.v') | sed -n 2p; tar cf - rtl | md5sum"
    assert {office.run(script, *flags).output for _ in range(4)} == {office.plain(script).output}


PUBLISH = """import ctypes, os, sys, time
def put(path):
    os.write(file := os.open(path, os.O_WRONLY | os.O_CREAT), b"new"), os.close(file)
def pause():
    print(flush=True), time.sleep(0.3)
def swap(draft, folder):
    os.mkdir(draft), put(f"{draft}/file")
    assert ctypes.CDLL(None).renameat2(-100, draft.encode(), -100, folder.encode(), 2) == 0
"""
PUBLICATIONS = {
    "an unawaited rename": "put('stage/draft'), put('two/file'), pause(), os.rename('stage/draft', 'stage/done')",
    "an exchange": "swap('stage/1', 'one'), swap('stage/2', 'two'), pause(), swap('stage/3', 'one')",
    "an awaited rename": "put('stage/draft'), put('two/file'), pause(), os.rename('stage/draft', 'one/file')"}


@pytest.mark.lab(leases=False)
@pytest.mark.parametrize("publication", PUBLICATIONS)
def test_a_time_that_a_colleague_has_seen_stays_when_its_job_publishes_another_file(lab, publication):
    """P32. The last step is made before the first is confirmed, unless the machine is very slow: hence the further rounds."""
    office, centre = lab.client("office"), lab.client("centre")
    program = python_program(lab, PUBLISH + PUBLICATIONS[publication])
    for _ in range(3):
        office.plain("rm -rf stage one two; mkdir stage one two; touch one/file two/file"), office.run("ls -lR")
        job, times = office.start(f"echo ready; read; {program}", stdin=subprocess.PIPE), set()
        job.read_line(), office.link("--rtt=1500ms"), job.tell()
        is_over = False
        while not is_over:
            is_over = job.process.poll() is not None
            _, seen = (os.stat(centre.mount / folder / "file") for folder in ("one", "two"))
            times |= {seen.st_mtime_ns} if seen.st_size else set()
        job.finish(), office.link("--rtt=0ms")
        assert len(times) == 1
