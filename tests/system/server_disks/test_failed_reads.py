"""Failed and corrupt reads under a server's store, and a last flush that fails."""
import contextlib
import errno
import hashlib
import os
import random
import re
import shutil
import time
from pathlib import Path

import pytest
from harness import BIN, Job, ahead, eventually
from harness.rigs.cluster import await_spare, data, fresh_client, log, make_leader, server, spare_host
from harness.rigs.failing_reads import restart, restart_with_faults

HASTY = ["patience = '5s'"]


def is_running(lab, number):
    try:
        return Path(f"/proc/{lab.pid(f'server-{number}')}/stat").read_text().rsplit(")", 1)[1].split()[0] not in "ZX"
    except OSError:
        return False


def save(path, content, at=0):
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    try:
        os.pwrite(file, content, at)
        os.fsync(file)
    finally:
        os.close(file)


@pytest.mark.unsanitized
@pytest.mark.lab(seconds=110)
@pytest.mark.parametrize("files", [".pack", ".sst"])
def test_one_failed_read_of_the_disk_destroys_no_content(lab, files):
    """A write that takes an earlier one back makes a chunk H that the store has, as a patch on B, which is itself a patch on H.
    If the store cannot read whether it has H, it must not make that cycle."""
    ann, dice = lab.client("ann"), random.Random(1)
    contents = [b"AAAA" + dice.randbytes(60_000) for _ in range(5)]
    for number, content in enumerate(contents):
        save(ann.mount / f"f{number}", content)
        for flag in b"BBBB", b"CCCC":
            save(ann.mount / f"f{number}", flag)
    fault = restart_with_faults(lab, 1)

    # The first has no fault. For each of the others, another one of the server's reads fails, once.
    for number in range(len(contents)):
        if number > 0:
            fault.write_text(f"read {files} {number - 1} 1 {errno.EIO}")
        write = lab.adopt(Job(f"printf BBBB | dd of={ann.mount}/f{number} conv=notrunc,fsync status=none", "/"))
        eventually(lambda: write.process.poll() is not None or not is_running(lab, 1))
        fault.unlink(missing_ok=True)
        restart(lab, 1)
        write.finish()
        check = ahead(f"fsck {lab.folder} --patience 5s", status=None)
        assert check.status == 0, f"after failing read {number}: {check.output}{check.errors}"
    bob = fresh_client(lab, settings=HASTY)
    assert [(bob.mount / f"f{number}").read_bytes() for number in range(5)] == [b"BBBB" + one[4:] for one in contents]


def flip(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 0x80]), offset)


def sweep_every_second(lab, number):
    """From its next start on."""
    config = lab.folder / f"server-{number}/server.toml"
    config.write_text(config.read_text().replace("'1h'", "'1s'"))


def sweeps(lab, number):
    return re.findall(r"swept .*", log(lab, number))


@pytest.mark.lab(settings=["sweep_every = '1h'"], seconds=110)
def test_a_sweep_that_reads_one_flipped_bit_deletes_no_live_content(lab):
    """One flipped bit makes a patch's key sort far too high, and RocksDB's iterator then skips every key up to it. A sweep must
    notice, or it would erase the bases of those patches."""
    ann, dice = lab.client("ann"), random.Random(2)
    contents = [dice.randbytes(5000) + b"one more line\n" for _ in range(400)]
    for number, content in enumerate(contents):
        save(ann.mount / f"f{number}", content[:5000])
        save(ann.mount / f"f{number}", content[5000:], 5000)
    lab.server(1, "stop")
    # A patch's key is "d" and its hash, in a file of the column family "chunks". This takes the lowest that is spelt out.
    tables = {path: held for path in data(lab, 1).glob("store/*.sst") if b"chunks" in (held := path.read_bytes())}
    table, offset = next((path, held.index(name)) for name in sorted(hashlib.sha256(one).digest() for one in contents)
                         for path, held in tables.items() if name in held)
    kept = lab.scratch / "table"
    os.link(table, kept)
    flip(kept, offset)

    def start_and_make(name):
        """The server may stop at any moment, even before it is ready, or before a program could enter the mount."""
        with contextlib.suppress(AssertionError):
            lab.server(1, "start")
        return lab.adopt(Job(f"mkdir {ann.mount}/{name}", "/"))

    # The control: without a sweep, the flipped bit leaves no trace. A compaction may meet it first, and the server then stops.
    control = start_and_make("control")
    eventually(lambda: control.process.poll() is not None or not is_running(lab, 1))
    lab.server(1, "stop")
    flip(kept, offset)
    lab.server(1, "start")
    control.finish()
    ahead(f"fsck {lab.folder}")
    lab.server(1, "stop")

    flip(kept, offset)
    sweep_every_second(lab, 1)
    start_and_make("anything")
    eventually(lambda: sweeps(lab, 1) or not is_running(lab, 1))
    lab.server(1, "stop")
    flip(kept, offset)  # the disk is as good as new
    lab.server(1, "start")

    check = ahead(f"fsck {lab.folder} --patience 5s", status=None)
    assert check.status == 0, f"{sweeps(lab, 1)}\n{check.output[-600:]}{check.errors}"
    bob = fresh_client(lab, settings=HASTY)
    assert [(bob.mount / f"f{number}").read_bytes() for number in range(len(contents))] == contents


def first_key_of(path):
    """Of an .sst file: a table's letter and a number. Three lengths come before it."""
    with open(path, "rb") as file:
        key = re.match(rb"(?:[\x80-\xff]*[\x00-\x7f]){3}(.{9})", file.read(32), re.S)[1]
    return chr(key[0]), int.from_bytes(key[1:])


def is_finished(path):
    """RocksDB ends each .sst file with this number."""
    with open(path, "rb") as file:
        file.seek(max(path.stat().st_size - 8, 0))
        return int.from_bytes(file.read(8), "little") == 0x88e241b785f4cff7


def files_of_rows(lab):
    """Of server 1, oldest first. None while a compaction is writing or removing files."""
    with contextlib.suppress(FileNotFoundError):
        tables = sorted(data(lab, 1).glob("store/*.sst"))
        if all(map(is_finished, tables)):
            return [path for path in tables if first_key_of(path)[0] not in "cd"]


def fill(client, each):
    """Makes 256 folders of that many empty files, and returns their paths."""
    client.run(f"mkdir -p many/0; cd many/0; seq {each} | xargs touch")
    folders = [Path("0")]
    for number in range(1, 9):
        ahead(f"clone {client.mount}/many {client.mount}/copy")
        client.plain(f"mv copy many/{number}")
        folders += [str(number) / folder for folder in folders]
    return ["many" / folder for folder in folders]


def second_file_of_rows(lab, client):
    """Restarts the server until RocksDB has compacted all rows into two files, which it cuts at 32 MiB. Leaves it stopped."""
    for number in range(12):
        client.plain(f"mkdir flush-{number}")
        restart(lab, 1)
        time.sleep(3)
        rows = eventually(lambda: files_of_rows(lab))
        # A start flushes a small third one.
        if len(rows) in (2, 3) and rows[0].stat().st_size > 32 << 20 and all(path.stat().st_size < 1 << 20 for path in rows[2:]):
            lab.server(1, "stop")
            return rows[1]
    pytest.skip("RocksDB has laid its files out otherwise")


@pytest.mark.unsanitized
@pytest.mark.lab(settings=["sweep_every = '1h'"], seconds=200)
def test_a_sweep_that_cannot_read_some_inodes_deletes_no_live_content(lab):
    """RocksDB 7.8's iterator can take a failure to read the first block of an .sst file for the end of its level. A sweep must
    not then take the later inodes' content for dead. It takes a table that spans two files, which the inodes do from about
    half a million on."""
    fill(lab.client("ann"), 2500)
    bob, dice = lab.client("bob"), random.Random(3)
    contents = [dice.randbytes(5000) for _ in range(50)]
    for number, content in enumerate(contents):
        save(bob.mount / f"f{number}", content)
    table = second_file_of_rows(lab, bob)
    assert first_key_of(table)[0] == "i"
    fault = restart_with_faults(lab, 1)
    sweep_every_second(lab, 1)
    restart(lab, 1)
    bob.plain("mkdir control")
    eventually(lambda: sweeps(lab, 1))
    assert fresh_client(lab).plain("cat f[0-9]* | wc -c").output == "250000\n"

    def second_file():
        with contextlib.suppress(FileNotFoundError):
            large = sorted(path for path in data(lab, 1).glob("store/*.sst") if path.stat().st_size > 1 << 20)
            return len(large) == 2 and large[1]

    while not fault.with_suffix(".hit").exists():  # a compaction may replace the file before the sweep comes
        table, before = eventually(second_file), len(sweeps(lab, 1))
        fault.write_text(f"read-start {table.name} 0 1 {errno.EIO}")
        lab.adopt(Job(f"mkdir {bob.mount}/anything-{before}", "/"))
        eventually(lambda: len(sweeps(lab, 1)) > before or not is_running(lab, 1))
    fault.unlink()
    restart(lab, 1)
    check = ahead(f"fsck {lab.folder} --patience 5s", status=None)
    assert check.status == 0, f"{sweeps(lab, 1)}\n{check.output[-300:]}{check.errors}"
    reader = fresh_client(lab, settings=HASTY)
    assert [(reader.mount / f"f{number}").read_bytes() for number in range(len(contents))] == contents


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, seconds=200)
def test_a_folder_is_not_listed_short_when_a_block_of_the_store_is_damaged(lab):
    """With a flipped bit in the first block of an .sst file of names, `ls` shows every name or fails. `ahead backup` reads
    through the same scan."""
    ann = lab.client("ann")
    folders = fill(ann, 1500)
    table = second_file_of_rows(lab, ann)
    letter, ino = first_key_of(table)
    assert letter == "n"
    folder = next(folder for folder in folders if (ann.mount / folder).stat().st_ino == ino)
    assert fresh_client(lab).plain(f"ls {folder} | wc -l").output == "1500\n"
    flip(table, 100)
    lab.server(1, "start")
    await_spare(lab.folder, 1)
    make_leader(lab, 1)

    listing = fresh_client(lab).plain(f"ls {folder}", status=None)
    names = len(listing.output.split())
    assert listing.status != 0 or names == 1500


@pytest.mark.lab(servers=3, seconds=110)
def test_a_move_does_not_turn_a_flipped_bit_that_could_be_mended_into_a_loss(lab):
    """Whichever server a move copies has one damaged chunk, and the sources delete their sound copies afterwards. In a group of
    one nothing is left to mend it from, so the copy must be read through and mended before it counts."""
    lab.volume("create", "work")
    ann, dice = lab.client("ann"), random.Random(5)
    contents = [dice.randbytes(5000) for _ in range(3)]
    for number, content in enumerate(contents):
        save(ann.mount / f"work/f{number}", content)
    await_spare(lab.folder, 1)  # until the followers have applied them
    # Whichever server is copied, it has one damaged file, of which both others have sound copies.
    for number, content in enumerate(contents, 1):
        lab.server(number, "stop")
        blob = next(path for path in data(lab, number).glob("volumes/*/store/*.pack") if content in path.read_bytes())
        flip(blob, blob.read_bytes().index(content) + 100)
        lab.server(number, "start")
        await_spare(lab.folder, 1)

    ahead(f"group add {lab.folder} {spare_host(lab, 0)}")
    with server(lab.folder, 4):
        ahead(f"volume move {lab.folder} work --group 2 --patience 20s", status=None)
        if lab.volumes()["/work"]["group"] == 2:
            eventually(lambda: not list(lab.folder.glob("server-[123]/data/volumes/volume-*")))
        bob = lab.client("bob", settings=HASTY + ["discover_servers = true"])
        for number, content in enumerate(contents):
            read = bob.plain(f"sha256sum <work/f{number}", status=None)
            assert read.output[:64] == hashlib.sha256(content).hexdigest(), f"f{number}: {read.errors}"


@pytest.mark.unsanitized
@pytest.mark.lab(seconds=110)
def test_a_server_that_cannot_flush_its_store_as_it_stops_does_not_report_success(lab):
    """docs/operate/cluster.md turns a single server into a cluster by stopping it with SIGTERM and moving `data/store` alone. So status 0
    must mean that the store has every saved file, even on a full disk."""
    fault = restart_with_faults(lab, 1)
    ann = lab.client("ann")
    lab.server(1, "stop")
    environment = (lab.folder / "server-1/environment").read_text().replace("\n", " ")
    for name, is_full in ("control", False), ("last", True):
        job = lab.adopt(Job(f"{environment} exec {BIN}/ahead-server --config {lab.folder}/server-1/server.toml", lab.scratch))
        eventually(lambda: ann.plain(f"echo saved >{name}; sync {name}", status=None).status == 0)
        if is_full:
            fault.write_text(f"write /store/ 0 1000000 {errno.ENOSPC}")
        job.process.terminate()
        if job.finish(None).status != 0 and is_full:
            return
        fault.unlink(missing_ok=True)
        shutil.rmtree(data(lab, 1) / "log")  # it stays behind
        lab.server(1, "start")
        assert fresh_client(lab).plain(f"cat {name}", status=None).output == "saved\n", job.errors
        lab.server(1, "stop")
