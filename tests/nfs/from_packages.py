"""Follows docs/operate/install.md and then nfs.md, with the packages that `./dev package` has made."""
import os

import pytest
from harness import ROOT, ahead, local
from harness.rigs.install import USERS, Site, commands_in, follow_the_guide

assert os.environ.get("IN_GUEST"), "run this with ./dev nfs"


class SiteFromPackages(Site):
    """Alice's workstation has the RPM, and every other machine the Debian package."""

    def __init__(self, lab):
        version = ahead("--version").output.split()[1]
        local(f"""dpkg-deb -x {ROOT}/build/aheadfs_{version}_amd64.deb deb
                  mkdir rpm; rpm2archive - <{ROOT}/build/aheadfs-client-{version}-1.x86_64.rpm | tar -xzC rpm""", lab.scratch)
        super().__init__(lab)

    def programs_of(self, user):
        package = self.scratch / ("rpm" if user == "alice" else "deb")
        return f"{package}/usr/bin:{package}/usr/sbin"

    def start_servers(self, command):
        """On an emulated processor, watching each other at the usual pace would take all the servers' time."""
        self.run("root", """echo 'failure_timeout = "5s"' | tee -a ~sent/*:server/server.toml""")
        super().start_servers(command)

    def start_gateway(self):
        """As its unit would."""
        self.run("root", """ip address add 10.1.0.1/16 dev lo; echo 10.1.0.1 nfs1 >>/etc/hosts
                            mount -t nfsd nfsd /proc/fs/nfsd; mkdir /run/rpcbind; rpcbind; rpc.statd""")
        gateway = self.start("root", "set -f; . /etc/aheadfs/gateway/machines; exec ahead-gateway $MACHINES")
        assert "serving" in gateway.read_line(), gateway.errors
        return gateway

    def read_over_nfs(self, mount):
        """On a machine that has no other mount of the share. Only an access list lets Alice read `pins`."""
        as_alice = f"setpriv --reuid=alice --regid={USERS['alice']} --init-groups"
        files = "/share/chip/cpu/alu.out /share/board/pcb/pins /share/board/pcb/costs"
        done = self.run("root", f"unshare --mount sh -ec 'umount -cl /share; {mount}; {as_alice} cat {files}'", 1)
        assert "costs: Permission denied" in done.errors
        return done.output


@pytest.mark.lab(seconds=1800)
def test_the_guide_leads_from_the_packages_to_a_mirror_a_build_and_a_read_over_nfs(lab):
    site, reads = SiteFromPackages(lab), []
    follow_the_guide(site)
    for prompt, command, _ in commands_in("nfs.md"):
        if command.startswith("ahead setup "):
            site.run("root", f"mv ~sent/root@nfs1:gateway ~/gateway; {command}")
        elif command == "systemctl enable --now ahead-gateway":
            gateway = site.start_gateway()
        elif command.startswith("mount "):
            reads.append(site.read_over_nfs(command))
        else:
            site.run(prompt[:-1] or "root", command)
    assert reads == ["adder\nsecret\n"] * 2
    gateway.process.terminate()
    gateway.finish()
