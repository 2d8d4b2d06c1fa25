"""Credentials give what their administrator meant, when they are issued, renewed, or copied by way of Windows."""
import os
import shutil

import pytest
from harness import ahead, local
from harness.rigs.cluster import data, spare_host
from harness.rigs.host import Login
from harness.rigs.operator import copy_of_the_clusters_folder
from harness.rigs.security import put_in_place

pytestmark = [pytest.mark.lab(leases=False), pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")]
ALICE, BOB, NOBODY = 4201, 4202, 65534


def uid_on_the_share(host, uid):
    script = f"stat -c %u $(mktemp -p {host.mount})"
    return int(local(f"setpriv --reuid={uid} --regid={uid} --clear-groups sh -ec '{script}'").output)


@pytest.mark.parametrize("options, uid, expected, restarts", [
    pytest.param(f"--users {ALICE}", 0, NOBODY, False, id="without-root"),
    pytest.param(f"--users {BOB} --root", ALICE, NOBODY, False, id="without-a-user"),
    pytest.param(f"--users {ALICE},{BOB} --root", BOB, BOB, False, id="with-a-further-user"),
    pytest.param(f"--users {ALICE}", 0, NOBODY, True, id="restarted")])
def test_a_hosts_renewed_credentials_decide_whom_it_acts_for_from_its_next_connection(lab, options, uid, expected, restarts):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm", policy=f"host;users={ALICE};root;local-users")
    assert uid_on_the_share(host, uid) != expected
    ahead(f"host add {lab.folder} farm --local-users {options}", lab.scratch)
    put_in_place(lab, host)
    lab.server(1, "stop"), lab.server(1, "start")
    if restarts:
        host.daemon("stop"), host.daemon("start")
    assert uid_on_the_share(host, uid) == expected
    user = Login(host, uid)
    assert user.plain("seq 3 >file; sync file; sync -f .; ahead run -- sh -c 'echo 4 >>file'; cat file").output == "1\n2\n3\n4\n"


@pytest.mark.parametrize("users", ["", ALICE], ids=["empty", "listed"])
def test_an_empty_list_of_users_does_not_let_a_host_act_for_everybody(lab, users):
    """As from `--users "$UIDS"` in a script whose look-up has failed."""
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm")
    if ahead(f"host add {lab.folder} farm --local-users --users '{users}'", lab.scratch, 0 if users else None).status == 0:
        host.daemon("stop"), put_in_place(lab, host), host.daemon("start")
        assert uid_on_the_share(host, BOB) == NOBODY


@pytest.mark.parametrize("line_end", ["\r\n", "\n"], ids=["windows", "unix"])
def test_a_restore_revokes_a_removed_server_whatever_line_ends_the_backups_credentials_had(lab, line_end):
    offline = copy_of_the_clusters_folder(lab)
    ahead(f"group add {lab.folder} {spare_host(lab, 2)}"), ahead(f"group remove {lab.folder} 2 --lost")
    ahead(f"user add {lab.folder} tape --backup", lab.scratch)
    for file in lab.scratch.glob("tape/**/*.*"):
        file.write_text(file.read_text(), newline=line_end)
    ahead("backup tape backup", lab.scratch)
    lab.server(1, "stop")
    shutil.rmtree(data(lab, 1)), data(lab, 1).mkdir(), (data(lab, 1) / "found").touch()
    lab.server(1, "start")
    ahead(f"restore {offline} backup", lab.scratch)
    (lab.scratch / "removed.toml").write_text(f"servers = ['{lab.server_config(1)['listen']}']\nmount = 'mnt'\nfolder = 'state'\n"
                                              f"credentials = '{lab.folder}/server-2/credentials'\n")
    assert "have been revoked" in ahead("doctor --config removed.toml", lab.scratch, None).output
