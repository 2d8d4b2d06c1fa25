"""P70: the last release's own programs are replaced by today's, as docs/operate/upgrades.md says, while people write."""
import re

from harness import Lab, ahead, eventually
from harness.rigs.cluster import await_spare, fresh_client
from harness.rigs.releases import EARLIER, needs_earlier_release, release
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
