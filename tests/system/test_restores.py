"""Restores into a new cluster, and restores that are interrupted."""
import re

import pytest
from harness import Lab, ahead
from operator_rig import ACROSS_VOLUMES, ends_within


@pytest.mark.lab(servers=3, seconds=115)
@pytest.mark.known_bug("a4")
def test_a_restore_does_not_revoke_the_new_clusters_own_servers(lab):
    """`cluster remove` logs a revocation of that server's serial number, which is just its id (src/tools/admin/cluster_commands.cc:285). A backup
    carries it, and `restore` repeats it in the new cluster (restore.cc:261), whose own server has that id. The others then refuse that server
    on the clients' port, for good, and a job that uses two volumes never ends."""
    lab.volume("create", "chip")
    lab.client("ann").plain("echo a >a; echo b >chip/b")
    ahead(f"backup {lab.folder} control", lab.scratch)
    ahead(f"cluster remove {lab.folder} 2")
    ahead(f"backup {lab.folder} file", lab.scratch)
    lab.server("all", "kill")
    for backup in "control", "file":
        with Lab(servers=3) as new:
            ahead(f"restore {new.folder} {backup}", lab.scratch)
            for _ in range(15):  # until server 2 is the sequencer of just one of the two volumes
                if ((leader := new.leader()) == 2) != (new.leader("chip") == 2):
                    break
                new.server(leader, "kill")
                new.leader()
                new.server(leader, "start")
            job = new.client("ann").start(ACROSS_VOLUMES)
            assert ends_within(job, 20), (backup, re.findall(".*revoked.*", "".join(new.logs().values()))[-1:])
            assert job.finish().output == "a\nb\n"


@pytest.mark.lab(servers=2, groups=2, seconds=115)
@pytest.mark.known_bug("a5")
def test_an_interrupted_restore_goes_on_below_a_volume_that_holds_only_volumes(lab):
    """A restore that resumes fills every volume that looks empty (src/tools/admin/restore.cc:46,259), which begins by closing its root. One that
    holds only other volumes looks empty until the first of them has its name, but is pinned before that. So if the restore was interrupted
    while it made that volume, every later run fails with "Level 2 not synchronized", and the remaining volumes never come back."""
    lab.volume("create", "projects", group=1)
    lab.volume("create", "projects/chip", group=2)
    lab.client("ann").plain("echo kept >projects/chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1)
        new.server(2, "start")
        ahead(f"restore {new.folder} file", lab.scratch)
        assert new.client("ann").plain("cat projects/chip/f").output == "kept\n"


@pytest.mark.lab(servers=2, groups=2, seconds=115)
@pytest.mark.known_bug("a6")
def test_a_resumed_restore_does_not_pass_over_a_volume_that_it_never_filled(lab):
    """A restore that resumes takes any volume that is not empty for its own finished work (src/tools/admin/restore.cc:260). If somebody has made
    a later volume meanwhile, so that its users could start, it restores nothing of it, says nothing, and ends with status 0."""
    lab.volume("create", "board", group=2)
    lab.volume("create", "chip", group=1)
    lab.client("ann").plain("echo kept | tee board/f chip/f")
    ahead(f"backup {lab.folder} file", lab.scratch)
    with Lab(servers=2, groups=2) as new:
        new.server(2, "stop")
        ahead(f"restore {new.folder} file --patience 3s", lab.scratch, status=1)
        new.volume("create", "chip", group=1)
        ann = new.client("ann")
        ann.plain("touch chip/notes")
        new.server(2, "start")
        restore = ahead(f"restore {new.folder} file", lab.scratch, status=None)
        if restore.status == 0:
            assert ann.plain("cat board/f chip/f", status=None).output == "kept\n" * 2, restore.output + restore.errors
