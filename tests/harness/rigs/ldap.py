"""A real slapd, which the servers reach through nslcd and NSS, and users whose groups change."""
import os
import subprocess
import time

import pytest
from harness import Job, eventually, local

ALICE, PROJECT, MANY = 4101, 7000, 100
BASE = "dc=example,dc=com"


class Directory:
    """The servers are restarted in a mount namespace whose nsswitch.conf names LDAP. The machine's is untouched."""

    def __init__(self, lab):
        self.lab, self.folder = lab, lab.scratch / "ldap"
        (self.folder / "data").mkdir(parents=True)
        self.uri = "ldapi://" + str(self.folder / "socket").replace("/", "%2F")
        schemas = "".join(f"include /etc/ldap/schema/{name}.schema\n" for name in ("core", "cosine", "nis"))
        (self.folder / "slapd.conf").write_text(f"{schemas}modulepath /usr/lib/ldap\nmoduleload back_mdb\ndatabase mdb\n"
                                                f"suffix {BASE}\nrootdn {BASE}\nrootpw secret\ndirectory {self.folder}/data\n")
        (self.folder / "nsswitch.conf").write_text("passwd: files ldap\ngroup: files ldap\nhosts: files\n")
        local(f"umask 077; printf '%s\\n' 'uri {self.uri}' 'base {BASE}' 'reconnect_sleeptime 0' >nslcd.conf", self.folder)
        self.start()
        groups = "".join(f"dn: cn=g{gid},{BASE}\nobjectClass: posixGroup\ngidNumber: {gid}\n" +
                         "memberUid: alice\n" * (gid != PROJECT) + "\n" for gid in range(PROJECT - MANY, PROJECT + 1))
        self.change(f"dn: {BASE}\nobjectClass: domain\n\ndn: uid=alice,{BASE}\nobjectClass: account\nobjectClass: posixAccount\n"
                    f"cn: alice\nuidNumber: {ALICE}\ngidNumber: {ALICE}\nhomeDirectory: /\n\n{groups}")
        as_user = os.geteuid() != 0
        nslcd = lab.adopt(Job("""mkdir etc; mv nsswitch.conf nslcd.conf etc; mount -t overlay -o lowerdir=etc:/etc none /etc
            mount -t tmpfs none /run; mkdir /run/nslcd; echo; exec setpriv --pdeathsig KILL /usr/sbin/nslcd -n""",
                              self.folder, ["unshare", "-rm" if as_user else "-m"]))
        nslcd.read_line()
        enter = ["nsenter", "-t", str(nslcd.process.pid), "-m"] + ["-U", "--preserve-credentials"] * as_user
        eventually(lambda: subprocess.run([*enter, "id", "alice"], capture_output=True).returncode == 0)
        lab.server("all", "stop")
        lab.launcher = enter
        lab.server("all", "start")
        lab.launcher = []

    def start(self):
        slapd = f"exec setpriv --pdeathsig KILL /usr/sbin/slapd -d 0 -f slapd.conf -h {self.uri}"
        self.slapd = self.lab.adopt(Job(slapd, self.folder))
        eventually(lambda: local(f"ldapwhoami -x -H {self.uri}", status=None).status == 0)

    def change(self, ldif):
        subprocess.run(["ldapmodify", "-axH", self.uri, "-D", BASE, "-w", "secret"],
                       input=ldif, text=True, check=True, capture_output=True)

    def project(self, verb):
        self.change(f"dn: cn=g{PROJECT},{BASE}\nchangetype: modify\n{verb}: memberUid\nmemberUid: alice\n")


@pytest.fixture
def directory(lab):
    lab.client("root", user="0:0").plain(f"""mkdir -m 770 project; echo plans >project/file; echo notes >open; chmod 640 open
        chgrp {PROJECT} project open; echo many >last; chgrp {PROJECT - 1} last; chmod 640 last""")
    return Directory(lab)


def reads(client, path):
    return client.plain(f"cat {path}", status=None).status == 0


USER = f"{ALICE}:{ALICE}+directory"


def across_a_cut(directory, alice, change, questions):
    alice.link("--cut")
    directory.project(change)
    time.sleep(2)  # no server goes by an answer that is older than a second
    for program, call in questions:
        program.tell(call + "\n")
    time.sleep(0.5)
    alice.link("--heal")
    return [program.read_line().strip() for program, _ in questions]
