"""P70: the last release's own programs are replaced by today's, as docs/operate/upgrades.md says, while people write."""
import re

import pytest
from harness import Lab, ahead, eventually, local
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import await_spare, fresh_client
from harness.rigs.releases import EARLIER, needs_earlier_release, release
from harness.rigs.spool import CONTENT, STREAMS, order, set_aside, spooled, start_writer
from harness.writer import Writer

pytestmark = needs_earlier_release


def cluster_version(lab):
    found = re.search(r"at version (\d+)", ahead(f"cluster status {lab.folder}", status=None).output)
    return int(found[1]) if found else 0


def test_servers_and_then_a_client_are_upgraded_under_writing_jobs():
    with release(EARLIER):
        lab = Lab(servers=3).__enter__()
    try:
        with release(EARLIER):
            lab.volume("create", "chip")
            old = lab.client("old", rtt="10ms")
            job, plain = Writer(old, ahead=True, rest=0.04), Writer(old, ahead=False, rest=0.04, cwd="chip")
        writers = [job, plain, Writer(lab.client("new", rtt="10ms"), ahead=True, rest=0.04, cwd="chip")]
        before = eventually(lambda: cluster_version(lab))
        for server in 1, 2, 3:
            lab.server(server, "stop"), lab.server(server, "start")
            await_spare(lab.folder, 1)
            for writer in writers:
                writer.goes_on()
        eventually(lambda: cluster_version(lab) > before)

        plain.finish()  # Its open files would die with the daemon.
        old.daemon("stop"), old.daemon("start")
        job.goes_on()

        reader = fresh_client(lab)
        for writer in writers:
            if writer is not plain:
                writer.finish()
            writer.check(reader)
        ahead(f"fsck {lab.folder}")
    finally:
        lab.__exit__()


def test_two_upgraded_servers_crash_and_go_back_with_writes_that_only_their_logs_hold():
    """P12. The third is down, so the version cannot rise, and no store can flush."""
    with release(EARLIER):
        lab = Lab(servers=3).__enter__()
    try:
        with release(EARLIER):
            disks, ann = FaultyDisks(lab), lab.client("ann")
        for server in 1, 2:
            await_spare(lab.folder, 1)
            lab.server(server, "stop"), lab.server(server, "start")
        await_spare(lab.folder, 1)
        lab.server(3, "stop")
        ann.plain("echo begun >first")
        for server in 1, 2:
            disks.hang(server, ".sst")
        local("head -c 100K /dev/urandom >small; head -c 600K /dev/urandom >large", lab.scratch)
        ann.plain(f"for name in small large; do dd if={lab.scratch}/$name of=$name bs=1M conv=fsync; done")
        lab.server("1,2", "kill")
        for server in 1, 2:
            disks.heal(server)
        with release(EARLIER):
            lab.server("all", "start")
            fresh_client(lab).plain(f"cmp small {lab.scratch}/small; cmp large {lab.scratch}/large", timeout=60)
    finally:
        lab.__exit__()


@pytest.mark.parametrize("flags, expected", [("0", CONTENT), ("os.O_APPEND", b"old" + CONTENT)], ids=["overwrites", "appends"])
def test_a_spool_and_a_crashed_cluster_are_upgraded_together(flags, expected):
    """P127. The file's first version is only in the logs, and the spooled writes must still be known to follow from it."""
    with release(EARLIER):
        lab = Lab(servers=3).__enter__()
    try:
        with release(EARLIER):
            ann, before = lab.client("ann", settings=STREAMS["settings"]), eventually(lambda: cluster_version(lab))
            writer = start_writer(lab, ann, flags)
            ann.link("--cut")
            order(writer, "for _ in range(200): os.write(file, bytes(range(251)) * 100)")
            ann.daemon("kill"), lab.server("all", "kill")
        assert spooled(ann)
        lab.server("all", "start"), ann.link("--heal")
        eventually(lambda: cluster_version(lab) > before)
        ann.daemon("start")
        eventually(lambda: not spooled(ann))
        assert set_aside(ann) == {}
        assert [(client.mount / "file").read_bytes() == expected for client in (ann, fresh_client(lab))] == [True, True]
        ahead(f"fsck {lab.folder}")
    finally:
        lab.__exit__()


def test_no_earlier_server_or_command_drops_a_reservation():
    """P414. They write the table of volumes without the fields that they do not know."""
    with release(EARLIER):
        lab = Lab(servers=2, groups=2).__enter__()
    try:
        with release(EARLIER):
            lab.volume("create", "home", group=2)
        for server in 1, 2:
            assert "upgrade every server" in ahead(f"volume reserve {lab.folder} home 1MiB", status=1).errors
            lab.server(server, "stop"), lab.server(server, "start")
        eventually(lambda: ahead(f"volume reserve {lab.folder} home 1MiB", status=None).status == 0)
        with release(EARLIER):
            lab.volume("create", "chip")
        assert lab.volumes()["/home"]["reserved_bytes"] == 1 << 20
    finally:
        lab.__exit__()
