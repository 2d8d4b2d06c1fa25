"""Stores that are flushed, copied or given up keep all that was saved."""
import contextlib
import re
import subprocess
import time

import pytest
from harness import PROGRAMS, ahead, eventually
from harness.rigs.cluster import await_spare, data, log, server
from harness.rigs.replica import HASTY, SAVE, is_running, last_words, start_move, within
from harness.writer import Writer


def restart_with_late_flush(lab, number):
    """Returns the file that arms programs/late_flush.c."""
    shim, trigger = lab.scratch / "late_flush.so", lab.scratch / "late"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, PROGRAMS / "late_flush.c"], check=True)
    (lab.folder / f"server-{number}/environment").write_text(f"LD_PRELOAD={shim}\nLATE_FLUSH={trigger}\n")
    lab.server(number, "stop")
    lab.server(number, "start")
    return trigger


@pytest.mark.unsanitized
@pytest.mark.lab(servers=2, groups=2, seconds=110)
def test_a_file_that_is_saved_as_a_move_begins_arrives_with_its_content(lab):
    """RocksDB 7.8 chooses the column families for a checkpoint's flush, leaving out empty ones, before it stops the writers. An
    entry that is applied in between must not reach the copy without its chunks. The shim only widens that gap."""
    lab.volume("create", "work", group=1)
    ann = lab.client("ann")
    control = ann.plain(SAVE.format("before"), cwd="work").output
    trigger = restart_with_late_flush(lab, 1)
    ann.plain("mkdir rows-but-no-chunks", cwd="work")
    trigger.touch()
    move = start_move(lab, "work", 2)
    eventually(lambda: trigger.with_suffix(".resting").exists() or move.process.poll() is not None)
    saved = ann.plain(SAVE.format("during"), cwd="work").output
    move.finish()

    check = ahead(f"fsck {lab.folder} --patience 5s", status=None)
    assert check.status == 0, check.output + check.errors
    assert lab.client("bob").plain("cksum <before; cksum <during", cwd="work").output == control + saved


@pytest.mark.unsanitized
@pytest.mark.lab(settings=["sweep_every = '5s'"], seconds=110)
def test_a_file_that_is_saved_as_a_sweep_reclaims_room_survives_a_kill(lab):
    """A manual compaction begins with a flush that has the same gap. After a kill the log is replayed only from the store's
    position, so that must not reach the disk ahead of the chunks."""
    trigger = restart_with_late_flush(lab, 1)
    ann = lab.client("ann")
    control = ann.plain(SAVE.format("before")).output
    for _ in range(8):
        trigger.touch()
        ann.plain("head -c 2M /dev/urandom >garbage; : >garbage")
        busy = ann.start_plain("exec python3 -c 'import os\nwhile True: os.utime(\"garbage\")'")
        is_resting = within(12, trigger.with_suffix(".resting").exists)
        busy.kill()
        if is_resting:
            break
    saved = ann.plain(SAVE.format("during")).output
    within(5, trigger.with_suffix(".flushed").exists)
    lab.server(1, "kill")
    lab.server(1, "start")

    check = ahead(f"fsck {lab.folder} --patience 5s", status=None)
    assert check.status == 0, check.output + check.errors
    assert lab.client("bob").plain("cksum <before; cksum <during").output == control + saved


@pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1MiB'", "sweep_every = '50ms'"], seconds=115)
@pytest.mark.parametrize("damaged", ["chunk", "manifest"])
def test_a_store_with_one_flipped_bit_is_not_given_up_for_an_older_one(lab, damaged):
    """The last server with the saved files finds one damaged block. It must not copy the store of a server that was away when
    they were written, and delete its own."""
    ann = lab.client("ann")
    await_spare(lab.folder, 1)
    lab.server(3, "stop")
    ann.plain("echo precious-and-undamaged >design; (echo find-this-block; head -c 70M /dev/urandom) >scratch")

    def is_trimmed(number):
        """The log keeps its last `retained_log` for the server that is away, and the last write may fit in that. It can count
        its first record short by a blob, of 2 MiB."""
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in data(lab, number).glob("cluster/parcels/*")) <= 3 << 20
    eventually(lambda: is_trimmed(1) and is_trimmed(2))
    time.sleep(3)
    lab.server(1, "stop")
    lab.server(2, "wipe")
    for path in data(lab, 1).glob("store/*.pack"):
        path.write_bytes(path.read_bytes().replace(b"find-this-block", b"find-this-blocK"))
    # Such a store does not open, so only the log can tell how far it had got.
    for path in data(lab, 1).glob("store/MANIFEST-*") if damaged == "manifest" else ():
        path.write_bytes(path.read_bytes().replace(b"chunks", b"chunkS"))

    def has_the_design():
        return any(b"precious-and-undamaged" in path.read_bytes() for path in lab.folder.glob("server-*/data/store/*.sst"))
    assert has_the_design()
    with server(lab.folder, 1), server(lab.folder, 3):
        time.sleep(15)
    assert has_the_design()


def flip_a_bit_in_etcd(lab, number, key, part):
    """In that key's "name" or "value", wherever the member's file holds one."""
    path = data(lab, number) / "cluster/etcd/member/snap/db"
    content = bytearray(path.read_bytes())
    pairs = list(re.finditer(b"(" + re.escape(key) + rb")\x10.{1,3}\x18.{1,3}\x20.{1,3}\x2a(.)", content, re.DOTALL))
    assert pairs
    for pair in pairs:
        content[(pair.end(1) if part == "name" else pair.end() + pair[2][0]) - 1] ^= 1
    with open(path, "r+b") as file:
        file.write(content)


@pytest.mark.lab(servers=3, settings=["threads = 2"], seconds=118)
@pytest.mark.parametrize("key, part", [(b"ahead/volume-1-0/head", "value"), (b"ahead/head", "name")], ids=["value", "name"])
def test_one_flipped_bit_in_one_etcd_member_loses_no_saved_write(lab, key, part):
    """Each member of etcd evaluates a transaction for itself, so a damaged one skips some, and its revisions, which are the
    epochs, drift from the others'. It must be rebuilt, whichever volume's key is hit, and no claim through it may make a
    sequencer whose writes only that member applies."""
    lab.volume("create", "other")
    lab.volume("create", "work")
    ann = lab.client("ann")
    victim = lab.leader("work")
    sound = [number for number in (1, 2, 3) if number != victim]
    lab.server(victim, "stop")
    flip_a_bit_in_etcd(lab, victim, key, part)
    lab.server(victim, "start")
    ann.plain("for i in $(seq 20); do echo $i | tee f >other/f; done")
    writers = [Writer(lab.client(f"writer{index}"), ahead=False, large=300, rest=0.05, cwd="work") for index in range(2)]
    # Half a minute after its return, a server gets its volume back.
    within(45, lambda: "volume 2: the sequencer" in log(lab, victim).rpartition("started by ahead-lab")[2])
    time.sleep(4)
    assert all(is_running(lab, number) for number in sound), last_words(lab, *sound)
    for writer in writers:
        writer.finish()
    lab.server("all", "kill")
    lab.server(victim, "wipe")
    lab.server("all", "start")
    reader = lab.client("reader", settings=HASTY)
    for writer in writers:
        writer.check(reader)


@pytest.mark.lab(servers=3, settings=["cluster.retained_log = '1MiB'", "sweep_every = '1h'"], seconds=115)
def test_an_empty_disk_gets_a_mended_copy(lab):
    """Whichever store it copies has a damaged chunk that the other holds sound."""
    lab.client("ann").plain("for n in 1 2; do (echo block-$n; head -c 5000 /dev/urandom) >f$n; done; head -c 70M /dev/urandom >big")
    eventually(lambda: not any(list(data(lab, number).glob("cluster/parcels/*")) for number in (1, 2, 3)))
    for number in 1, 2:
        lab.server(number, "stop")
        for path in data(lab, number).glob("store/*.pack"):
            path.write_bytes(path.read_bytes().replace(b"block-%d\n" % number, b"blocK-%d\n" % number))
        lab.server(number, "start")
        await_spare(lab.folder, 1)
    lab.server(3, "wipe")
    lab.server(3, "start")
    await_spare(lab.folder, 1)
    held = b"".join(path.read_bytes() for path in data(lab, 3).glob("store/*.pack"))
    assert (b"block-1\n" in held, b"block-2\n" in held) == (True, True)


@pytest.mark.lab(servers=6, groups=2, settings=["threads = 2", "sweep_every = '1h'"], seconds=115)
def test_a_copy_that_is_damaged_while_it_waits_for_its_move_is_mended(lab):
    lab.volume("create", "work", group=1)
    lab.client("ann").plain("(echo this-block; head -c 5000 /dev/urandom) >work/f; sync work/f")
    lab.server("5,6", "kill")
    move = start_move(lab, "work", 2)
    [blob] = eventually(lambda: list(data(lab, 4).glob("volumes/*/store/*.pack")))
    lab.server(4, "kill")
    blob.write_bytes(blob.read_bytes().replace(b"this-block", b"this-blocK"))
    lab.server("4,5,6", "start")
    move.finish()
    assert "mended chunk" in log(lab, 4)
