"""The guide's way there and back, with the commands that an operator has, and none of the lab's."""
import re

from harness import BIN, Job, ahead, eventually, local
from harness.own_disks import needs_root


class Machine:
    """Its /var/lib is a directory of the test's. It has no systemd, so the test runs the server."""

    def __init__(self, lab, name, port):
        self.lab, self.top = lab, lab.scratch / name
        self.address = f"{lab.server_config(1)['listen'].split(':')[0]}:{port}"
        self.top.mkdir()

    def set_up(self, folder):
        (self.lab.scratch / "passwd").write_text("root:x:0:0::/:\naheadfs:x:0:0::/:\n")
        script = f"mount --bind passwd /etc/passwd; mount --bind {self.top} /var/lib; PATH=/nowhere {BIN}/ahead setup {folder}"
        return local(f"unshare -m sh -ec '{script}'", self.lab.scratch, 1).errors

    def start(self):
        self.server = self.lab.adopt(Job(f"exec {BIN}/ahead server --config aheadfs/server.toml", self.top))

    def become_standby(self, site):
        folder = re.search(r"Copy (\S+) to", ahead(f"standby add {site} {self.address}").output)[1]
        for _ in range(2):
            assert "is ready" in self.set_up(folder)
        self.start()
        eventually(lambda: ahead(f"standby status {site}", status=None).status == 0)
        return folder


@needs_root
def test_the_share_goes_to_the_standby_and_back(lab):
    site, near, far = lab.scratch / "site", Machine(lab, "near", 17450), Machine(lab, "far", 17460)
    ahead(f"cluster init {site} {near.address}")
    assert "is ready" in near.set_up(site / "server-1")
    near.start()
    ahead(f"volume create {site} kept")
    assert "other credentials" in near.set_up(far.become_standby(site))

    far.server.kill(), far.server.finish(None)
    ahead(f"volume create {site} lost")
    near.server.kill(), near.server.finish(None)
    far.start()
    ahead(f"standby promote {site} --old-site-is-off")
    near.start()
    assert "has been promoted" in near.server.finish(1).errors
    near.become_standby(site)
    assert "/lost\n" in ahead(f"standby lost {site}").output and "keeps its store of volume 0" in near.server.errors

    assert "handed over all" in ahead(f"standby promote {site}").output
    far.server.finish(1)
    far.become_standby(site)
    assert "lost" not in ahead(f"volume list {site}").output
    ahead(f"fsck {site}")
