"""A copy is never more open than its source."""
import os

import pytest
from harness import BIN, PROGRAMS, Job, ahead, local
from harness.rigs import rights as rights_rig
from harness.rigs.copying import xdr

root = rights_rig.root
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="gives files away")


@needs_root
@pytest.mark.parametrize(
    "source, closing",
    [(".snapshot/then/tree", "chmod 600 tree/file"), ("tree", "chmod 744 tree"), ("tree", "true")],
    ids=["snapshot", "unsearchable", "control"],
)
def test_an_export_gives_only_what_cat_would(lab, root, source, closing):
    """P80, P90, P54, P39. A file is in the cache, and has since been closed to the user, and changed."""
    root.plain("umask 022; mkdir tree; echo old >tree/file")
    ahead(f"snapshot create {lab.folder} / then")
    ann = lab.client("ann", user="1001:1001")
    ann.plain(f"ls -l {source}; cat {source}/file")
    root.plain(f"{closing}; echo new >tree/file")
    ahead(f"export {source} {lab.scratch}/out", ann.mount, status=None)
    assert local("cat out/file", lab.scratch, status=None).output == ann.plain(f"cat {source}/file", status=None).output


@needs_root
@pytest.mark.unsanitized
@pytest.mark.parametrize("login", ["10234", "e10234"], ids=["digits", "control"])
def test_an_nfs4_entry_for_a_login_of_digits_goes_to_that_user(lab, root, login):
    """P122. Some firms' logins are employee numbers."""
    local(
        (
            "mkdir filer; echo secret | tee filer/denied >filer/allowed; cc -shared -fPIC -o filer.so"
            f" {PROGRAMS}/nfs4_lists.c"
        ),
        lab.scratch,
    )
    (lab.scratch / "passwd").write_text(f"root:x:0:0::/:/bin/sh\n{login}:x:1002:1002::/:/bin/sh\n")
    os.setxattr(lab.scratch / "filer/denied", "user.nfs4", xdr([f"D::{login}@example.com:r", "A::OWNER@:rwa", "A::EVERYONE@:r"]))
    os.setxattr(lab.scratch / "filer/allowed", "user.nfs4", xdr([f"A::{login}@example.com:r", "A::OWNER@:rwa"]))
    Job(
        f"""mount --bind passwd /etc/passwd; hostname box.example.com
            [ ! -e /etc/idmapd.conf ] || mount --bind /dev/null /etc/idmapd.conf
            LD_PRELOAD=$PWD/filer.so {BIN}/ahead import filer {root.mount}""",
        lab.scratch,
        ["unshare", "-mu"],
    ).finish()
    readable = {
        uid: lab.client(f"user{uid}", user=f"{uid}:{uid}").plain("find . -type f -readable").output for uid in (1002, 10234)
    }
    assert readable == {1002: "./allowed\n", 10234: "./denied\n"}


@needs_root
@pytest.mark.unsanitized
@pytest.mark.parametrize("denied", ["rwa", "rwax"], ids=["may_traverse", "control"])
def test_a_group_that_a_filer_denies_cannot_read_new_files(lab, root, denied):
    """P122. Linux ignores a list whose mask is empty, so a new file's must not be."""
    local(f"mkdir -p filer/team; cc -shared -fPIC -o filer.so {PROGRAMS}/nfs4_lists.c", lab.scratch)
    team = lab.scratch / "filer/team"
    os.setxattr(team, "user.nfs4", xdr(["A:fd:OWNER@:rwaxD", f"D:fdg:600:{denied}", "A:fd:EVERYONE@:rx"]))
    os.chown(team, 1001, 500), team.chmod(0o755)
    local(f"LD_PRELOAD=$PWD/filer.so {BIN}/ahead import filer {root.mount}", lab.scratch)
    lab.client("owner", user="1001:500").plain("echo secret >team/new")
    assert lab.client("contractor", user="1003:600").plain("cat team/new", status=None).output == ""


@needs_root
@pytest.mark.parametrize("mode", ["705", "700"], ids=["denies_a_group", "control"])
def test_an_import_does_not_fill_a_folder_that_lets_in_a_group_which_its_source_denies(lab, root, mode):
    """P54. The share has that folder already, with another group, so there the denied group counts as others."""
    local(
        f"umask 022; mkdir -p filer/team; echo secret >filer/team/file; chgrp 600 filer/team; chmod {mode} filer/team",
        lab.scratch,
    )
    root.plain("mkdir -m 755 team")
    ahead(f"import filer {root.mount}", lab.scratch, status=None)
    assert lab.client("contractor", user="1003:600").plain("cat team/file", status=None).output == ""


@needs_root
@pytest.mark.parametrize("change", ["setfacl -b", "getfacl"], ids=["meanwhile", "control"])
def test_a_clone_never_has_rights_that_its_original_never_had(lab, root, change):
    """P81, P122. A list lets one user write to files that are closed to their group. Their owner removes the lists while a
    clone is made."""
    root.plain("umask 077; mkdir -m 755 golden; cd golden; touch {1..60}; chgrp 500 *; setfacl -m u:1002:rw *")
    far = lab.client("far", user="0:0", rtt="200ms")
    owner = root.start_plain(f"for file in golden/*; do {change} $file; sleep 0.05; done")
    ahead("clone golden clone", far.mount)
    owner.finish()
    member = lab.client("member", user="1003:500")
    assert member.plain("find golden -type f -readable").output == ""
    assert member.plain("find clone -type f -readable").output.split() == []


@needs_root
def test_a_clone_does_not_show_what_was_written_after_its_original_was_closed(lab, root):
    root.plain("umask 022; mkdir golden; cd golden; touch {1..60}")
    far = lab.client("far", user="0:0", rtt="200ms")
    owner = root.start_plain("for file in golden/*; do chmod 600 $file; echo secret >$file; sleep 0.05; done")
    ahead("clone golden clone", far.mount)
    owner.finish()
    assert lab.client("stranger", user="1003:1003").plain("cat clone/*", status=None).output == ""
