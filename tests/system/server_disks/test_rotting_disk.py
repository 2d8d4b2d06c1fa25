"""One server of three has a disk whose reads fail and whose bits flip, again and again, under load."""
import contextlib
import errno
import os
import random
import shutil
import signal
import time

import pytest
from harness import ahead
from harness.rigs.cluster import await_spare, data, fresh_client, in_every_volume, log
from harness.rigs.failing_reads import restart_with_faults
from harness.rigs.replica import is_running
from harness.writer import Writer

VICTIM = 1


def flip_bits(dice, paths, count):
    """Most of etcd's file is zeros that nobody reads, so this takes bytes that are not."""
    for _ in range(count if paths else 0):
        with contextlib.suppress(FileNotFoundError), open(dice.choice(paths), "r+b") as file:
            content = file.read()
            for at in (dice.randrange(len(content)) for _ in range(1000 if content else 0)):
                if content[at]:
                    os.pwrite(file.fileno(), bytes([content[at] ^ 1 << dice.randrange(8)]), at)
                    break


def silence_etcd(lab, number):
    """It panics at some damage, and is then rebuilt. In the server's log that would pass for a defect of ours."""
    program = lab.scratch / "etcd"
    program.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" 2>>{lab.scratch}/etcd.log\n')
    program.chmod(0o755)
    with open(lab.folder / f"server-{number}/server.toml", "a") as config:
        config.write(f"cluster.etcd_program = '{program}'\n")


def depose_the_sequencer(lab, volume):
    """Its etcd member runs on, since without that and the damaged one there would be no majority."""
    process = lab.pid(f"server-{lab.leader(volume)}")
    os.kill(process, signal.SIGSTOP)
    time.sleep(1)
    os.kill(process, signal.SIGCONT)


@pytest.mark.unsanitized
@pytest.mark.lab(servers=3, settings=["threads = 2", "sweep_every = '500ms'"], seconds=240)
@pytest.mark.parametrize("seed", [3])
@pytest.mark.parametrize("part", ["store", "etcd"])
def test_nothing_is_lost_and_no_writer_sees_an_error(lab, part, seed):
    dice = random.Random(seed)
    lab.volume("create", "work")
    silence_etcd(lab, VICTIM)
    fault = restart_with_faults(lab, VICTIM)
    writers = [Writer(fresh_client(lab), ahead=False, rest=0.04, cwd=cwd) for cwd in (".", "work")]
    for _ in range(8):
        for writer in writers:
            writer.goes_on()
        # A restart flushes the stores, empties the caches, and has etcd read all of its file.
        is_restarted = dice.random() < 0.7 or not is_running(lab, VICTIM)
        if is_restarted:
            lab.server(VICTIM, "stop")
        if part == "etcd":
            flip_bits(dice, list(data(lab, VICTIM).glob("cluster/etcd/member/snap/db")), 20)
        elif dice.random() < 0.5:
            flip_bits(dice, in_every_volume(lab, VICTIM, "store/*." + dice.choice(["sst", "blob", "pack"])), 2)
        else:
            fault.write_text(f"read /store/ {dice.randrange(60)} {dice.randrange(1, 4)} {errno.EIO}")
        if is_restarted:
            lab.server(VICTIM, "start")
        time.sleep(2)
        if dice.random() < 0.4:
            depose_the_sequencer(lab, dice.choice([None, "work"]))
    fault.unlink(missing_ok=True)
    for writer in writers:
        writer.finish()

    assert all(is_running(lab, number) for number in (1, 2, 3))
    assert not any("joins as a new member" in log(lab, number) for number in (2, 3))
    for is_gone in False, True:
        if is_gone:
            await_spare(lab.folder, 1)
            lab.server(VICTIM, "kill")
        reader = fresh_client(lab)
        for writer in writers:
            writer.check(reader)
    ahead(f"fsck {lab.folder}")
