"""Volumes are copied side by side, both ways, and a backup can be written to a pipe (P350, P351)."""
import json
import os
import pty
import re
import subprocess

import pytest
from harness import BIN, Lab, ahead, eventually, local

VOLUMES = ["a", "a/inner", "b", "c", "d/deep"]
SUMS = "find . -type f | sort | xargs sha256sum; find . -printf '%p %y %m %n %T@\\n' | sort"


def furnish(lab):
    office = lab.client("root", user="0:0")
    office.run("mkdir d")
    for path in VOLUMES:
        lab.volume("create", path, group=1 + (path == "b") * (lab.groups - 1))
    local("head -c 1500000 /dev/urandom >common", lab.scratch)
    office.run(f"""for volume in . {' '.join(VOLUMES)}; do
        cp {lab.scratch}/common $volume; head -c 700000 /dev/urandom >$volume/own; mkdir $volume/many
        seq 150 | split -l 1 -d -a 3 - $volume/many/; ln $volume/own $volume/many/link; done""")
    return office


def restored(lab, words):
    with Lab() as new:
        ahead(f"restore {new.folder} {words}", lab.scratch)
        return new.client("root", user="0:0").plain(SUMS).output


def snapshots(lab):
    return [one for path in ["/", *VOLUMES]
            for one in json.loads(ahead(f"snapshot list {lab.folder} {path} --json").output)["snapshots"]]


def streaming(lab):
    """A backup that waits for its reader, which has taken a part of it."""
    backup = subprocess.Popen([BIN / "ahead", "backup", lab.folder, "-"], bufsize=0,
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    start = b""
    while len(start) < 200_000:
        start += backup.stdout.read(4096) or pytest.fail(backup.stderr.read().decode())
    return backup, start


@pytest.mark.parametrize("saving, restoring", [(1, 64), (64, 1), (3, 3)])
def test_the_share_comes_back_however_many_volumes_go_at_once(lab, saving, restoring):
    office = furnish(lab)
    ahead(f"backup {lab.folder} full --parallel {saving}", lab.scratch)
    assert (lab.scratch / "full").stat().st_size < 1_500_000 + 6 * 700_000 + 500_000  # what the volumes share is held once
    office.run("for volume in a b; do echo more >>$volume/common; rm $volume/many/007; done")
    ahead(f"backup {lab.folder} next --since full --parallel {saving}", lab.scratch)
    assert restored(lab, f"next --parallel {restoring}") == office.plain(SUMS).output


def test_a_streamed_chain_can_be_restored(lab):
    office = furnish(lab)
    ahead(f"snapshot create {lab.folder} / named --recursive")
    before = office.plain("cd .snapshot/named; sha256sum own").output
    local(f"set -o pipefail; mkdir shelf; {BIN}/ahead backup {lab.folder} - --snapshot named | cat >shelf/full", lab.scratch)
    assert "It is whole" in ahead("verify-backup shelf/full", lab.scratch).output
    office.run("echo more >>c/own")
    local(f"{BIN}/ahead backup {lab.folder} - --since shelf/full >shelf/next", lab.scratch)
    assert (lab.scratch / "shelf/next").stat().st_size < 200_000 and not (lab.scratch / "-").exists()
    with Lab() as new:
        ahead(f"restore {new.folder} shelf/next", lab.scratch)
        sums = "sha256sum own {a,a/inner,b,c,d/deep}/{own,common,many/149}"
        back = new.client("root", user="0:0").plain(sums).output
    assert back == office.plain(sums).output and back.startswith(before)


def test_a_stream_still_finds_a_base_that_was_named_by_a_symlink(lab):
    local(f"""{BIN}/ahead backup {lab.folder} - >sunday; ln -s sunday latest
        {BIN}/ahead backup {lab.folder} - --since latest >monday; ln -sf monday latest""", lab.scratch)
    assert f"It needs {lab.scratch}/sunday" in ahead("verify-backup monday", lab.scratch).output


@pytest.mark.parametrize("store", ["cat", "dd bs=64k iflag=fullblock conv=sync"], ids=["plain", "padded"])
def test_streams_in_one_file_are_not_taken_for_the_oldest(lab, store):
    office = lab.client("root", user="0:0")
    for text in "old", "new":
        office.run(f"echo {text} >file")
        local(f"{BIN}/ahead backup {lab.folder} - | {store} >>both", lab.scratch)
    assert "another backup" in ahead(f"restore {lab.folder} both --path file --to back", lab.scratch, status=1).errors
    length = re.search(r"first (\d+) bytes", ahead("verify-backup both", lab.scratch, status=1).errors)[1]
    local(f"(head -c {length} >first; cat >second) <both", lab.scratch)
    for part in "first", "second":
        ahead(f"restore {lab.folder} {part} --path file --to {part}", lab.scratch)
    assert office.plain("cat first second").output == "old\nnew\n"


def test_a_stream_outlasts_a_restart_of_the_servers(lab):
    office = furnish(lab)
    office.run("head -c 40000000 /dev/urandom >large")
    backup, start = streaming(lab)
    lab.server(1, "kill"), lab.server(1, "start")
    rest, errors = backup.communicate(timeout=90)
    assert backup.returncode == 0, errors
    (lab.scratch / "full").write_bytes(start + rest)
    assert len(start + rest) < 47_000_000
    assert restored(lab, "full") == office.plain(SUMS).output


def test_a_reader_that_goes_away_fails_the_backup_which_leaves_no_snapshot(lab):
    furnish(lab)
    backup, start = streaming(lab)
    backup.stdout.close()
    assert backup.wait(60) == 1 and b"Broken pipe" in backup.stderr.read()
    eventually(lambda: snapshots(lab) == [])
    (lab.scratch / "part").write_bytes(start)
    assert "cut short" in ahead("verify-backup part", lab.scratch, status=1).errors


def test_what_cannot_be_streamed_is_refused_by_name(lab):
    os.mkfifo(lab.scratch / "fifo")
    for words, reason in [(f"restore {lab.folder} -", "copy it into a file"), ("verify-backup -", "copy it into a file"),
                          ("verify-backup fifo", "copy the backup into a file"), (f"backup {lab.folder} fifo", "give -"),
                          (f"backup {lab.folder} file --parallel 0", "--parallel"),
                          (f"restore {lab.folder} file --parallel 65", "--parallel")]:
        assert reason in ahead(words, lab.scratch, status=1).errors, words
    screen, terminal = pty.openpty()
    refused = subprocess.run([BIN / "ahead", "backup", lab.folder, "-"], stdout=terminal, stderr=subprocess.PIPE, text=True)
    os.close(screen), os.close(terminal)
    assert refused.returncode == 1 and "terminal" in refused.stderr and not (lab.scratch / "file").exists()
