"""Colleagues go on working while an import or export is busy with a large file."""
import contextlib
import os
import signal

import pytest
from harness import BIN, Job, ahead, eventually, local
from harness.controls import trigger
from harness.rigs import rights as rights_rig

root = rights_rig.root
LARGE = "head -c 64M /dev/urandom >"


@contextlib.contextmanager
def held_up(lab, client, words, folder):
    """Stops the command once it has put a name in `folder`. The slow link keeps it at its large file until then."""
    before = set(os.listdir(folder))
    client.link("--mbit", "2")
    job = lab.adopt(Job(f"exec {BIN}/ahead {words}", lab.scratch))
    eventually(lambda: set(os.listdir(folder)) - before)
    job.process.send_signal(signal.SIGSTOP)
    client.link("--mbit", "1000")
    yield job
    job.process.send_signal(signal.SIGCONT)
    print(job.finish(None).status, job.output, job.errors)


@trigger("overwrite", "mirror")
def test_an_import_replaces_nothing_in_a_folder_that_has_left_its_destination(lab, case):
    """P54. The import goes by the folder's inode number, wherever that is now. In the control it is moved before the run."""
    office, colleague = lab.client("office"), lab.client("colleague")
    colleague.plain("mkdir -p tree/work/rtl; echo old >tree/work/rtl/alu.v")
    local(f"mkdir -p filer/work/rtl; echo old >filer/work/rtl/alu.v; {LARGE}filer/big", lab.scratch)
    take_away = "mv tree/work mine; echo edited >mine/rtl/alu.v; sync mine/rtl/alu.v"
    colleague.plain(take_away if case == "control" else ":")
    option = "--mirror" if case == "mirror" else "--overwrite"
    with held_up(lab, office, f"import filer {office.mount}/tree {option}", colleague.mount / "tree"):
        colleague.plain(":" if case == "control" else take_away)
    assert colleague.plain("cat mine/rtl/alu.v").output == "edited\n"


@trigger("meanwhile")
def test_a_resumed_import_keeps_a_file_that_was_saved_in_place_of_its_unfinished_one(lab, case):
    """P54. There is no --overwrite. In the control the file is saved between the two runs."""
    office, colleague = lab.client("office"), lab.client("colleague")
    colleague.plain("mkdir tree")
    local(f"mkdir filer; {LARGE}filer/netlist", lab.scratch)
    words = f"import filer {office.mount}/tree"
    with held_up(lab, office, words, colleague.mount / "tree") as first:
        eventually(lambda: (colleague.mount / "tree/netlist").stat().st_size)
        first.kill()
    office.daemon("stop"), office.daemon("start")  # Nothing of that run is on its way any more.
    local(f"{LARGE}filer/netlist; {LARGE}filer/other", lab.scratch)
    save = "echo mine >draft; sync draft; mv -f draft tree/netlist"
    colleague.plain(save if case == "control" else ":")
    with held_up(lab, office, words, colleague.mount / "tree"):
        colleague.plain(":" if case == "control" else save)
    assert (colleague.mount / "tree/netlist").read_bytes()[:10] == b"mine\n"


@trigger("export", "import")
def test_a_folder_that_is_closed_during_a_copy_into_it_stays_closed(lab, case):
    """P54. There is no --overwrite. In the control it is closed before the run."""
    office, colleague = lab.client("office"), lab.client("colleague")
    inside, outside = colleague.mount / "tree", lab.scratch / "tree"
    source, copy = (outside, inside) if case == "import" else (inside, outside)
    # An import sets a mode only if it differed when it was listed.
    local(f"mkdir {source} {copy}; mkdir -m 755 {source}/work; mkdir -m {775 if case == 'import' else 755} {copy}/work")
    local(f"{LARGE}{source}/big")
    close = f"chmod 700 {copy}/work; echo secret >{copy}/work/plan"
    local(close if case == "control" else ":")
    words = f"import tree {office.mount}/tree" if case == "import" else f"export {office.mount}/tree tree"
    with held_up(lab, office, words, copy):
        local(":" if case == "control" else close)
    assert local(f"stat -c %a {copy}/work").output == "700\n"


@trigger("export", "import")
def test_a_copy_does_not_show_what_was_written_after_its_folder_was_closed(lab, case):
    """P54. Nobody else could ever read `plan` in the source. In the control the folder is closed before the run."""
    office, colleague = lab.client("office"), lab.client("colleague")
    inside, outside = colleague.mount / "tree", lab.scratch / "tree"
    source, copy = (outside, inside) if case == "import" else (inside, outside)
    local(f"umask 022; mkdir -p {source}/work/notes {copy}/work; {LARGE}{source}/work/big")
    close = f"umask 022; chmod 700 {source}/work; echo secret >{source}/work/notes/plan"
    local(close if case == "control" else ":")
    words = f"import tree {office.mount}/tree" if case == "import" else f"export {office.mount}/tree tree"
    with held_up(lab, office, words, copy / "work"):
        local(":" if case == "control" else close)
    assert local(f"find {copy}/work ! -perm -o=r -prune -o -name plan -print").output == ""


@trigger("folder to file", "file to folder")
def test_a_mirror_that_fails_deletes_nothing_though_a_name_has_changed_its_kind(lab, case):
    """P230. The run meets the quota."""
    client, filer = lab.client("client"), lab.scratch / "filer"
    local("mkdir -p filer/results; cd filer; touch {1..9}; echo kept | tee results/a report >log", lab.scratch)
    words = f"import {filer} {client.mount}/tree --mirror"
    ahead(words)
    ahead(f"quota set {lab.folder} / 8MiB")
    grow = "head -c 20M /dev/urandom >>log"
    local({"folder to file": f"{grow}; rm -r results; mv log results",
           "file to folder": f"{grow}; mv report first; mkdir report; mv first report",
           "control": f"{grow}; rm -r results; mv log result; mkdir reports; mv report reports"}[case], filer)
    assert "quota" in ahead(words, status=1).errors
    assert client.plain("cat results/a report log", cwd="tree", status=None).output == "kept\n" * 3


@pytest.mark.skipif(os.geteuid() != 0, reason="has several owners")
@trigger("after ann")
def test_roots_import_fills_no_unfinished_file_that_another_user_can_read(lab, root, case):
    """P353, P54. Ann's import cannot read Bob's file, and leaves an empty one of hers. Root's then meets the quota."""
    ann = lab.client("ann", user="1001:1001")
    root.plain("install -d -o 1001 -g 1001 tree")
    local("install -d -o 1001 -g 1001 filer; umask 077; { echo secret; head -c 20M /dev/urandom; } >filer/bobs", lab.scratch)
    local("chown 1002:1002 filer/bobs", lab.scratch)
    if case != "control":
        as_a_user = "setpriv --bounding-set -dac_override,-dac_read_search --inh-caps -all"
        assert "Permission denied" in local(f"{as_a_user} {BIN}/ahead import filer {ann.mount}/tree", lab.scratch, 1).errors
    ahead(f"quota set {lab.folder} / 8MiB")
    assert "quota" in ahead(f"import filer {root.mount}/tree", lab.scratch, 1).errors
    assert ann.plain("head -n 1 tree/bobs", status=None).output == ""


def test_an_import_writes_no_more_into_a_new_file_that_another_has_finished(lab):
    """P54. The second takes the first one's unfinished file for the start of its own source."""
    office, colleague = lab.client("office"), lab.client("colleague")
    colleague.plain("mkdir tree")
    local(f"mkdir one two; {LARGE}one/big; cp one/big two; echo one >>one/big; echo two >>two/big", lab.scratch)
    with held_up(lab, office, f"import one {office.mount}/tree", colleague.mount / "tree"):
        ahead(f"import two {colleague.mount}/tree", lab.scratch)
    assert colleague.plain("tail -c 4 tree/big").output == "two\n"
