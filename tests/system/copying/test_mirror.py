"""`ahead import --mirror` and `ahead export --mirror`, with which a firm follows its filer until the cut-over."""
import os
import random
import signal

import pytest
from harness import BIN, ahead, eventually, local
from harness.rigs.copying import OWN_MOUNTS, change_at_random

PICTURE = """find . -mindepth 1 -printf '%p %y %m %T@ %l' ! -type d -printf ' %n %s' , -printf '\\n' | sort
    find . -type f | sort | xargs -r cksum; find . -mindepth 1 | sort | xargs -r getfattr -hd"""
NAMES = "find . -mindepth 1 -printf '%P\\n' | LC_ALL=C sort"
BALLAST = "mkdir ballast; touch ballast/{1..20}"


def names_in(folder):
    return [name for name in local(NAMES, folder).output.split() if not name.startswith("ballast")]


@pytest.fixture(params=["import", "export"])
def trees(request, lab):
    """The source, its copy, and a function that mirrors the one to the other."""
    source, copy = lab.scratch / "tree", lab.client("client").mount / "tree"
    if request.param == "export":
        source, copy = copy, source
    source.mkdir()
    return source, copy, lambda words="", status=0: ahead(f"{request.param} {source} {copy} --mirror {words}", status=status)


def test_a_mirror_follows_any_change_and_a_dry_run_makes_none(trees):
    source, copy, mirror = trees
    dice = random.Random(1)
    for _ in range(12):
        for _ in range(10):
            change_at_random(source, dice)
        before = copy.exists() and local(PICTURE, copy).output
        foretold = mirror("--max-delete 999 --dry-run").output
        assert (copy.exists() and local(PICTURE, copy).output) == before
        deletions = sum(line.startswith("delete ") for line in foretold.splitlines())
        assert f"deleted {deletions} entries" in mirror("--max-delete 999").output
        assert local(PICTURE, copy).output == local(PICTURE, source).output
        assert mirror("--dry-run").output.startswith("Would copy 0 B and delete 0")


def test_a_dry_run_names_each_change_and_verifying_looks_both_ways(trees):
    source, copy, mirror = trees
    local(f"{BALLAST}; mkdir old; touch old/f mode; echo 1 >text", source)
    mirror()
    local("rm -r old", source)
    assert f"{copy}/old: it has no source" in mirror("--verify-only", 1).errors
    local("chmod 600 mode; echo 2 >text; echo new >$'new\\nline'", source)
    assert sorted(mirror("--dry-run").output.replace(f"{copy}/", "").splitlines()[:-1]) == \
        ["add new?line", "delete old/", "delete old/f", "replace text", "update mode"]


def test_what_is_excluded_is_neither_copied_nor_deleted(trees):
    source, copy, mirror = trees
    local(f"{BALLAST}; mkdir -p scratch a/scratch a/run/logs; touch x.o a/y.o a/scratch/f a/run/logs/1 a/cache", source)
    patterns = "--exclude '*.o' --exclude /scratch --exclude run/logs --exclude cache/"
    mirror(patterns)
    assert names_in(copy) == ["a", "a/cache", "a/run", "a/scratch", "a/scratch/f"]
    local("mkdir -p scratch gone/deep/cache; touch scratch/mine own.o gone/f gone/deep/{f,cache/f}", copy)
    mirror(patterns)
    assert names_in(copy) == ["a", "a/cache", "a/run", "a/scratch", "a/scratch/f", "gone", "gone/deep", "gone/deep/cache",
                              "gone/deep/cache/f", "own.o", "scratch", "scratch/mine"]
    (source / "gone").touch()
    assert "a folder is in the way" in mirror(patterns, 1).errors
    for useless in "'**/cache'", f"{copy}/scratch", f"{source}/scratch", "''", "../x":
        assert "the pattern" in mirror(f"--exclude {useless}", 1).errors
    assert (copy / "gone/deep/cache/f").exists() and (copy / "scratch/mine").exists()


@pytest.mark.parametrize("loss, count", [("rm -r *", 222), ("rm -r *; touch not-mounted", 222), ("rm inner/*", 100)])
def test_a_source_that_looks_unmounted_changes_nothing_unasked(lab, loss, count):
    source, copy = lab.scratch, lab.client("client").mount / "tree"
    local("mkdir inner other; touch inner/{1..100} other/{1..120}", source)
    words = f"import {source} {copy} --mirror"
    ahead(words)
    before = local(PICTURE, copy).output
    local(loss, source)
    for limit in "", f"--max-delete {count - 1}":
        assert f"--max-delete {count} " in ahead(f"{words} {limit}", status=1).errors
    assert local(PICTURE, copy).output == before
    ahead(f"{words} --max-delete {count}")
    assert local(PICTURE, copy).output == local(PICTURE, source).output


def test_a_small_mount_that_is_missing_changes_nothing_unasked(lab, monkeypatch):
    monkeypatch.setenv("HOME", str(lab.scratch))
    source, copy = lab.scratch / "tree", lab.client("client").mount / "tree"
    local(f"mkdir -p tree/ip disk/rtl; echo only >disk/rtl/f; cd tree; {BALLAST}", lab.scratch)
    words = f"import {source} {copy} --mirror"
    mounted = f"{OWN_MOUNTS} sh -ec 'mount --bind disk tree/ip; {BIN}/ahead {words}'"
    local(mounted, lab.scratch)
    assert "tree/ip is empty, as if it were not mounted" in ahead(words, status=1).errors
    assert "copied 0 B; deleted 0 entries" in local(mounted, lab.scratch).output


@pytest.mark.parametrize("loss", ["rmdir a/ip", "rm -r a", "rmdir a/ip; mkdir a/ip", "touch a/ip/not-mounted"])
def test_nor_does_one_whose_mount_point_has_changed_or_gone(lab, monkeypatch, loss):
    monkeypatch.setenv("HOME", str(lab.scratch))
    source, copy = lab.scratch / "tree", lab.client("client").mount / "tree"
    local(f"mkdir -p tree/a/ip disk/rtl; echo only >disk/rtl/f; cd tree; {BALLAST}", lab.scratch)
    words = f"import {source} {copy} --mirror"
    local(f"{OWN_MOUNTS} sh -ec 'mount --bind disk tree/a/ip; {BIN}/ahead {words}'", lab.scratch)
    local(loss, source)
    ahead(f"{words} --dry-run --max-delete 4")
    for _ in range(2):
        assert "mounted" in ahead(words, status=1).errors
    assert (copy / "a/ip/rtl/f").read_text() == "only\n"
    ahead(f"{words} --max-delete 4")
    for change in "mkdir -p a/ip; touch a/ip/{1,2}", "rm a/ip/1":
        local(change, source), ahead(words)
    assert names_in(copy) == names_in(source)


def test_an_emptied_folder_is_mirrored_unasked(trees):
    source, copy, mirror = trees
    local(f"{BALLAST}; mkdir tmp; touch tmp/f", source)
    mirror()
    # A disk's clock moves in ticks.
    local(f"rm tmp/f; until touch -d 2001-01-01 tmp; find tmp -newercc {copy}/tmp/f | grep .; do :; done", source)
    mirror()
    assert names_in(copy) == ["tmp"]


def test_a_source_that_lies_in_the_copy_by_another_mount_is_not_deleted(lab):
    own, shared = lab.client("own"), lab.client("shared")
    own.plain(f"{BALLAST}; mkdir next; cp -a ballast next")
    ahead(f"import {own.mount}/next {shared.mount} --mirror --max-delete 99")
    assert len(os.listdir(shared.mount / "next/ballast")) == 20


@pytest.mark.unsanitized
def test_nor_is_it_if_a_colleague_adds_a_file_to_it_as_the_run_begins(lab):
    own, shared, log = lab.client("own"), lab.client("shared"), lab.scratch / "log"
    own.plain(f"touch {log}; {BALLAST}; mkdir next; cp -a ballast next")
    stop = f"strace -o {log} -P {own.mount}/next -e inject=getdents64:signal=STOP:when=1"
    mirror = own.start_plain(f"{stop} {BIN}/ahead import {own.mount}/next {shared.mount} --mirror --max-delete 99")
    eventually(lambda: "stopped by SIGSTOP" in log.read_text())
    shared.plain("touch next/new")
    os.killpg(mirror.process.pid, signal.SIGCONT)
    mirror.finish()
    assert len(os.listdir(shared.mount / "next/ballast")) == 20


def test_a_bind_mount_inside_the_copy_is_not_emptied(lab):
    client = lab.client("client")
    client.plain(BALLAST)
    words = f"export {client.mount} copy --mirror"
    ahead(words, lab.scratch)
    local("mkdir -p tools copy/gone/tools; touch tools/f copy/gone/f", lab.scratch)
    done = local(f"{OWN_MOUNTS} sh -ec 'mount --bind tools copy/gone/tools; {BIN}/ahead {words}'", lab.scratch, status=None)
    assert names_in(lab.scratch / "tools") == ["f"]
    assert names_in(lab.scratch / "copy") == ["gone", "gone/tools"] and done.status == 0


@pytest.mark.unsanitized
@pytest.mark.parametrize("moved", ["a/old/deep", "a"])
def test_a_folder_that_is_moved_out_of_the_copy_meanwhile_is_not_emptied(lab, moved):
    client, source, log = lab.client("client"), lab.scratch / "tree", lab.scratch / "log"
    local(f"touch log; mkdir tree; cd tree; {BALLAST}; mkdir -p a/old/deep; touch a/old/deep/f", lab.scratch)
    words = f"import {source} {client.mount}/tree --mirror"
    ahead(words)
    local("rm -r a/old; echo new >a/new", source)
    mirror = client.start_plain(f"strace -o {log} -P {source}/a/new -e inject=pread64:signal=STOP:when=1 {BIN}/ahead {words}")
    eventually(lambda: "stopped by SIGSTOP" in log.read_text())
    lab.client("colleague").plain(f"mv tree/{moved} rescued")
    os.killpg(mirror.process.pid, signal.SIGCONT)
    errors = mirror.finish(1).errors
    assert client.plain("find rescued -name f -printf %f").output == "f"
    assert "moved or removed meanwhile" in errors


@pytest.mark.unsanitized
@pytest.mark.parametrize("call, path, when", [("getdents64", "kept", "1+"), ("getdents64", "new", "3+"),
                                              ("getdents64", ".", "2+"), ("pread64", "new/moved", "1+"),
                                              ("pread64", "kept/f", "1+")])
def test_nothing_is_deleted_or_replaced_because_the_source_cannot_be_read(lab, call, path, when):
    source, copy = lab.scratch, lab.client("client").mount / "tree"
    local(f"{BALLAST}; mkdir kept new; echo old >kept/f; echo only >moved", source)
    words = f"import {source} {copy} --mirror"
    ahead(words)
    local("mv moved new; echo more >>kept/f", source)
    failed = local(f"strace -o /dev/null -P {source / path} -e inject={call}:error=EIO:when={when} {BIN}/ahead {words}", status=1)
    assert "Input/output error" in failed.errors
    assert (copy / "kept/f").read_text().startswith("old\n") and (copy / "moved").read_text() == "only\n"


def test_a_filers_snapshots_stay_behind_and_the_shares_are_kept(lab):
    client = lab.client("client")
    local("mkdir -p {.,a}/.snapshot/nightly; touch a/f gone {.,a}/.snapshot/nightly/f", lab.scratch)
    assert "a filer's snapshots" in ahead(f"import . {client.mount}", lab.scratch).errors
    ahead(f"snapshot create {lab.folder} / before")
    (lab.scratch / "gone").unlink()
    ahead(f"import . {client.mount} --mirror", lab.scratch)
    assert names_in(client.mount) == ["a", "a/f"]
    assert names_in(client.mount / ".snapshot/before") == ["a", "a/f", "gone"]


def test_a_volume_inside_the_copy_is_neither_deleted_nor_emptied_unasked(lab):
    client = lab.client("client")
    local(BALLAST, lab.scratch)
    words = f"import {lab.scratch} {client.mount} --mirror"
    ahead(words)
    client.plain("mkdir projects; touch projects/stray")
    lab.volume("create", "projects/chip")
    client.plain("echo design >projects/chip/f")
    ahead(words)
    assert names_in(client.mount) == ["projects", "projects/chip", "projects/chip/f"]
    (lab.scratch / "projects/chip").mkdir(parents=True)
    assert "projects/chip, as if it were wrong or not mounted" in ahead(words, status=1).errors
    assert client.plain("cat projects/chip/f").output == "design\n"


def test_a_user_mirrors_folders_that_are_read_only(lab):
    lab.client("root", user="0:0").plain("chmod 777 .")
    copy = lab.client("ann", user="7001:7001").mount / "tree"
    for change in f"{BALLAST}; mkdir -p lib/v1; touch lib/v1/f lib/f", "rm -r lib/v1; echo new | tee lib/f >lib/g":
        local(f"{change}; chmod -R a-w lib", lab.scratch)
        ahead(f"import {lab.scratch} {copy} --mirror")
        assert local(PICTURE, copy).output == local(PICTURE, lab.scratch).output
        local("chmod -R u+w lib", lab.scratch)


def test_deleting_from_a_read_only_folder_does_not_open_it_again(lab):
    lab.client("root", user="0:0").plain("chmod 777 .")
    copy = lab.client("ann", user="7001:7001").mount / "tree"
    for change in f"{BALLAST}; mkdir lib; touch lib/{{f,g}}; chmod 555 lib", "chmod 700 lib; rm lib/f; chmod 500 lib":
        local(change, lab.scratch)
        done = ahead(f"import {lab.scratch} {copy} --mirror", status=None)
        assert local(PICTURE, copy).output == local(PICTURE, lab.scratch).output and done.status == 0


def test_a_time_that_the_share_cannot_hold_is_reported(lab):
    local("touch -d 2302-01-01 late", lab.scratch)
    if (lab.scratch / "late").stat().st_mtime < 1e10:
        pytest.skip("this disk cannot hold that time either")
    done = ahead(f"import {lab.scratch} {lab.client('client').mount}")
    assert "after 2261" in done.errors and "but for what was left out" in done.output
