"""Names, links and old keys with which a user might mislead root's tools or another user's job."""
import os
import socket
import ssl

import pytest
from harness import BIN, PYTHON, Job, Lab, ahead, eventually, local
from harness.rigs.cluster import server, spare_host
from harness.rigs.host import EVE

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")


@pytest.fixture
def host(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    return lab.shared_host("farm")


def python(code):
    return f"{PYTHON} -uc '{code}'"


def test_no_names_of_a_users_keep_a_backup_from_being_restored(lab):
    """The restore keeps its records under the name `.ahead-restore`, which anybody who may write to a volume's root can have taken."""
    lab.client("centre", user="0:0").plain("chmod 1777 .; echo design >work")
    lab.client("eve", user=f"{EVE}:{EVE}").plain("touch .ahead-restore .ahead-restore.old")
    ahead(f"backup {lab.folder} {lab.scratch}/backup")
    ahead(f"verify-backup {lab.scratch}/backup")
    with Lab() as new:
        ahead(f"restore {new.folder} {lab.scratch}/backup")
        assert new.client("centre", user="0:0").plain("cat work").output == "design\n"


def test_an_import_by_root_gives_a_user_no_file_of_roots(lab):
    """docs/operate/install.md says to import many users' files as root. While it runs, Eve puts a symlink to a folder of root's in place of her
    own."""
    lab.scratch.parent.chmod(0o711)
    local(f"""mkdir -m 700 site; echo 'the secret key' >site/users-ca.key; chmod 600 site/users-ca.key
              mkdir -p homes/eve/{{a,b}}; cd homes/eve
              for folder in a b; do head -c 100M /dev/urandom >$folder/large; echo 'just a decoy..' >$folder/users-ca.key; done
              chown -R {EVE}:{EVE} .""", lab.scratch)
    swap = python(f"""import ctypes, os
libc = ctypes.CDLL(None)
watcher = libc.inotify_init()
for folder in "ab": libc.inotify_add_watch(watcher, folder.encode() + b"/large", 0x20)  # IN_OPEN
print()
os.read(watcher, 4096)
for folder in "ab": os.rename(folder, folder + ".old"); os.symlink("{lab.scratch}/site", folder)""")
    eve = lab.adopt(Job(swap, lab.scratch / "homes/eve", ["setpriv", f"--reuid={EVE}", f"--regid={EVE}", "--clear-groups"]))
    eve.read_line()
    centre = lab.client("centre", user="0:0")
    centre.plain("chmod 755 .; mkdir -m 755 homes")
    ahead(f"import {lab.scratch}/homes {centre.mount}/homes", status=None)
    seen = lab.client("eve", user=f"{EVE}:{EVE}").plain("cat homes/eve/*/users-ca.key", status=None).output
    assert "secret" not in seen


@pytest.mark.parametrize("swap", ["os.symlink(site, folder)", 'os.mkdir(folder); os.rename("roots-" + folder, folder + "/key")'],
                         ids=["symlink", "rename"])
def test_an_export_by_root_gives_a_user_no_file_of_roots(lab, swap):
    """Eve owns the folder that is written to. While her large files are filled, she puts root's files where her small ones were."""
    lab.scratch.parent.chmod(0o711)
    local(f"""mkdir -m 700 site; mkdir out; chown {EVE} out; umask 77
              for file in site/key out/roots-{{a,b}}; do echo 'the secret key' >$file; done""", lab.scratch)
    centre = lab.client("centre", user="0:0")
    centre.plain(f"""mkdir -p eve/{{a,b}}; cd eve; for folder in a b; do head -c 50M /dev/urandom >$folder/a-large; echo x >$folder/key; done
                     chmod 666 */key; chown -R {EVE}:{EVE} .""")
    script = python(f"""import glob, os
site = "{lab.scratch}/site"
print()
while not glob.glob("*/key"): pass
for folder in "ab": os.rename(folder, folder + ".old"); {swap}""")
    local(f"mkdir out/{{a,b}}; chown {EVE} out/{{a,b}}", lab.scratch)
    eve = lab.adopt(Job(script, lab.scratch / "out", ["setpriv", f"--reuid={EVE}", f"--regid={EVE}", "--clear-groups"]))
    eve.read_line()
    ahead(f"export {centre.mount}/eve {lab.scratch}/out", status=None)
    eve.finish()
    roots = local("grep -rlx 'the secret key' site out | xargs stat -c %u:%a", lab.scratch).output
    assert roots.split() == ["0:600"] * 3


def answers_a_ping(address, credentials):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    try:
        with context.wrap_socket(socket.create_connection(address, timeout=30)) as connection:
            connection.sendall(b"\2\0\2\1\0")
            return connection.recv(100) != b""
    except (ssl.SSLError, ConnectionError):
        return False


def address_of(lab, number):
    host, port = lab.server_config(number)["listen"].rsplit(":", 1)
    return host, int(port)


@pytest.mark.lab(servers=3)
def test_a_removed_server_is_kept_out_of_a_group_that_is_added_later(lab):
    """A group of one server has no membership to go by, and a server's key is root on its volumes."""
    removed, kept = (lab.folder / f"server-{number}/credentials" for number in (1, 2))
    lab.server(1, "kill")
    ahead(f"cluster remove {lab.folder} 1")
    eventually(lambda: not answers_a_ping(address_of(lab, 2), removed))
    ahead(f"group add {lab.folder} {spare_host(lab, 0)}")
    with server(lab.folder, 4):
        ahead(f"volume create {lab.folder} chip --group 2")
        address = spare_host(lab, 0), address_of(lab, 4)[1]
        assert answers_a_ping(address, kept)
        assert not answers_a_ping(address, removed)


def test_a_job_follows_no_symlink_that_the_kernel_would_refuse(lab):
    """Eve plants a symlink in a sticky folder, where root's script writes. This shows it with the mount option nosymfollow, and also with
    fs.protected_symlinks on a machine where that is 1, as on Debian."""
    client, results = lab.client("client"), {}
    script = f"""mount -t tmpfs -o mode=1777$OPTION none {lab.scratch}/tmp; echo intact >{lab.scratch}/precious
                 ln -s {lab.scratch}/precious {lab.scratch}/tmp/build.log; chown -h {EVE} {lab.scratch}/tmp/build.log
                 $RUN bash -c 'echo overwritten >{lab.scratch}/tmp/build.log' || true; cat {lab.scratch}/precious"""
    (lab.scratch / "tmp").mkdir()
    for run in "", f"{BIN}/ahead run --":
        results[run] = [Job(script, client.mount, ["unshare", "--mount"], env={"OPTION": option, "RUN": run}).finish().output
                        for option in (",nosymfollow", "")]
    plain, in_a_job = results.values()
    assert plain[0] == "intact\n"
    assert in_a_job == plain
