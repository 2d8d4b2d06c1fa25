"""What systemd and mount(8) are told as a server or a shared host starts."""
import os
import select
import socket

import pytest
from harness import BIN, ROOT, Job, eventually, local
from harness.rigs.operator import ends_within

pytestmark = pytest.mark.lab(leases=False)


@pytest.mark.parametrize("port", ["taken", "free"])
def test_a_server_says_that_it_is_ready_only_if_it_can_listen(lab, port):
    """`systemctl` goes by that, and so does `ahead setup`."""
    if port == "free":
        lab.server(1, "stop")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind(str(lab.scratch / "notify"))
        server = lab.adopt(Job(f"exec {BIN}/ahead server --config server-1/server.toml", lab.folder,
                               env={"NOTIFY_SOCKET": lab.scratch / "notify"}))
        if port == "taken":
            assert "Address already in use" in server.finish(1).errors
        is_ready = bool(select.select([systemd], [], [], 60 if port == "free" else 0)[0])
    assert is_ready == (port == "free")


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
@pytest.mark.parametrize("old_daemon", ["ending", "ended"])
def test_a_share_of_fstab_can_be_mounted_as_soon_as_it_has_been_unmounted(lab, old_daemon):
    """The pause stands for the time that the old daemon takes to save its cache."""
    host = lab.shared_host("farm", policy="host;root")
    host.plain("echo kept >f")
    if old_daemon == "ending":
        host.daemon("pause")
    local(f"umount -cil {host.mount}")
    if old_daemon == "ended":
        local(f"flock {host.folder}/state true")
    helper = lab.adopt(Job(f"exec {ROOT}/packaging/mount.aheadfs {host.folder}/client.toml {host.mount} >/dev/null", "/",
                           env={"AHEAD": BIN / "ahead"}))
    try:
        if old_daemon == "ending":
            ends_within(helper, 10)
            host.daemon("resume")
        helper.finish()
        assert (host.mount / "f").read_text() == "kept\n"
    finally:
        local(f"umount -cil {host.mount}", status=None)
        eventually(lambda: local(f"flock -n {host.folder}/state true", status=None).status == 0)
