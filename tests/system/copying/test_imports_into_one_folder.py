"""An import meets the hidden file in which another is putting a replacement together."""
import os
import signal

import pytest
from harness import BIN, Job, ahead, eventually, local
from harness.controls import trigger
from harness.rigs import rights as rights_rig

root = rights_rig.root
pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="has several owners")


def pause_a_replacement(lab, client):
    """Returns an import that is replacing `drop/big`, and has been stopped before it could send all of it."""
    def files():
        return {(entry.name, entry.inode()) for entry in os.scandir(client.mount / "drop")}
    local("mkdir anns; echo old >anns/big", lab.scratch)
    ahead(f"import anns {client.mount}/drop", lab.scratch)
    before = files()
    local("head -c 64M /dev/urandom >anns/big", lab.scratch)
    client.link("--mbit", "8")
    job = lab.adopt(Job(f"exec {BIN}/ahead import anns {client.mount}/drop --overwrite", lab.scratch))
    eventually(lambda: files() - before)
    job.process.send_signal(signal.SIGSTOP)
    client.link("--mbit", "1000")
    return job


def finish(job):
    job.process.send_signal(signal.SIGCONT)
    job.finish()


@trigger("open", "sticky")
def test_two_users_import_different_files_into_one_folder(lab, root, case):
    """P54. In the control, the first import has ended before the second begins."""
    root.plain(f"mkdir -m {777 if case == 'open' else 1777} drop")
    ann, bob = lab.client("ann", user="1001:1001"), lab.client("bob", user="1002:1002")
    local("mkdir bobs; echo new >bobs/note", lab.scratch)
    anns = pause_a_replacement(lab, ann)
    if case == "control":
        finish(anns)
    ahead(f"import bobs {bob.mount}/drop", lab.scratch)
    if case != "control":
        finish(anns)
    root.plain(f"cmp drop/big {lab.scratch}/anns/big; cmp drop/note {lab.scratch}/bobs/note")


def test_an_import_never_puts_anothers_unfinished_copy_in_place(lab):
    """P54. Both replace one file. The first may fail, since the second takes its hidden file for a leftover."""
    ann, bob, watcher = lab.client("ann"), lab.client("bob"), lab.client("watcher")
    watcher.plain("mkdir drop; echo old >drop/big")
    local("mkdir anns bobs; echo ann >anns/big; head -c 64M /dev/urandom >bobs/big", lab.scratch)
    # The first has sent all of its `big`, and renames that only after this one.
    local("head -c 64M /dev/urandom >anns/later", lab.scratch)

    def hidden():
        return {entry.inode() for entry in os.scandir(watcher.mount / "drop") if entry.name.startswith(".ahead-copying-")}

    def pause(client, source):
        before = hidden()
        client.link("--mbit", "8")
        job = lab.adopt(Job(f"exec {BIN}/ahead import {source} {client.mount}/drop --overwrite", lab.scratch))
        eventually(lambda: hidden() - before)
        job.process.send_signal(signal.SIGSTOP)
        return job
    anns, bobs = pause(ann, "anns"), pause(bob, "bobs")
    bob.link("--cut"), ann.link("--mbit", "1000")
    anns.process.send_signal(signal.SIGCONT)
    anns.finish(None)
    assert (watcher.mount / "drop/big").read_bytes()[:10] in (b"old\n", b"ann\n")
    bob.link("--heal"), bob.link("--mbit", "1000")
    finish(bobs)
    watcher.plain(f"cmp drop/big {lab.scratch}/bobs/big")
    assert not hidden()


@trigger("alike")
def test_an_import_without_mirror_keeps_what_only_the_destination_has(lab, case):
    """P54. The name begins as those of unfinished replacements do, but has no hash."""
    client = lab.client("client")
    name = ".ahead-copying-notes" if case == "alike" else ".ahead-notes"
    client.plain(f"mkdir drop; echo precious >drop/{name}")
    local("mkdir filer; echo new >filer/note", lab.scratch)
    ahead(f"import filer {client.mount}/drop", lab.scratch)
    assert client.plain(f"cat drop/{name}").output == "precious\n"


@trigger("interrupted")
def test_a_tree_that_an_interrupted_import_has_left_can_be_mirrored(lab, case):
    """P54. Its owner has saved the file by hand since."""
    client = lab.client("client")
    client.plain("mkdir drop")
    local("mkdir copy; echo old >copy/big", lab.scratch)
    job = pause_a_replacement(lab, client)
    finish(job) if case == "control" else job.kill()
    client.plain("rm drop/big; echo newer >drop/big")
    ahead(f"export {client.mount}/drop copy --mirror", lab.scratch)
    assert (lab.scratch / "copy/big").read_text() == "newer\n"
