"""Times and listings that decide what `make` builds."""
import pytest
from controls import job_or_waiting
from cut_link_rig import PROJECT, behind_a_cut_link, python_program

BUILD_AND_EDIT = """import os, sys, time
def put(path, text):
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(file, text), os.close(file), time.sleep(0.004)
progress = os.open("progress", os.O_WRONLY | os.O_CREAT, 0o644)
for number in range(900):
    put(f"out/{number}", b"old\\n")
    if sys.argv[1] != "control": os.pwrite(progress, b"%04d" % number, 0)
    put(f"in/{number}", b"new\\n")"""


@pytest.mark.known_bug("vfs4", controls=["control"])
@pytest.mark.parametrize("case", ["progress", "control"])
def test_one_program_that_writes_two_files_in_turn_leaves_the_second_newer(lab, case):
    """P1, P32: one thread writes an object and then edits its source, so the source is the newer. A colleague lists the objects
    now and then.

    If the program also overwrites a small file in place, some sources are older than their objects, for good. merge_write() in
    state/merge.cc gives an earlier mutation of the batch the time of a later write. That time is past the stream's floor, so
    BatchStamper::stamp() in sequencer/timestamps.cc drops the floor, and the mutations behind it keep times from before those
    that were restamped."""
    office, centre = lab.client("office", "60ms"), lab.client("centre")
    centre.run("mkdir in out; for number in {0..899}; do echo old >in/$number; done"), office.run("ls -lR >/dev/null")
    centre.start_plain("while true; do ls out; sleep 0.4; done >/dev/null")
    office.run(python_program(lab, BUILD_AND_EDIT, case))
    (centre.mount / "Makefile").write_text("all: $(patsubst in/%,out/%,$(wildcard in/*))\nout/%: in/%\n\tcp $< $@\n")
    assert centre.run("make -s -j3; grep -l old out/* || true").output.split() == []


@pytest.mark.known_bug("vfs5", controls=["control"])
@pytest.mark.parametrize("case", ["TMPDIR", "private", "control"])
def test_a_temporary_source_that_is_edited_after_its_object_is_the_newer(lab, case):
    """P1, P104: one shell builds an object on the share from a source in $TMPDIR or a private folder, changes that source, and
    runs `make`.

    `make` says that the old object is up to date. A colleague's `ls -l` has had the object restamped (sequencer/timestamps.cc),
    and only changes to the share follow a restamped one. Those to private files keep the time of their call
    (vfs/local_content.cc). The control has no colleague."""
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


@pytest.mark.known_bug("vfs9", controls=["control"])
@pytest.mark.parametrize("case", ["a colleague looks", "control"])
def test_a_rename_keeps_the_time_of_its_file(lab, case):
    """P1, P32, P53: the times that a program saw stay true, and `mv` changes none. One script builds a draft, edits the source,
    and renames the draft.

    If those were delayed and a colleague has looked at the target's name, the rename touches the file (BatchStamper::edit() in
    sequencer/timestamps.cc). The object is then newer than the edit that came after its making, and `make` never builds it
    again."""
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


SWAPS = {"a folder": "mkdir stage/new; echo new >stage/new/header; mv include stage/old; mv stage/new include",
         "a symlink": "echo new >stage/second; ln -sfn ../stage/second include/header",
         "control": "echo new >stage/header; mv stage/header include/header"}


@pytest.mark.known_bug("vfs6", controls=["control"])
@pytest.mark.parametrize("swap", SWAPS)
def test_an_edit_that_is_swapped_in_late_is_newer_than_what_was_built_meanwhile(lab, swap):
    """P32: an edit that is saved late is newer than what was built from the old source.

    Not if it is published by renaming its folder or by replacing a symlink, as generators and installers do.
    BatchStamper::look_ahead() in sequencer/timestamps.cc restamps only the very inode that is renamed, so the header keeps its
    first time. The control renames the file."""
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
