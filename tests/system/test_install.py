"""Follows docs/operate/install.md, line by line, as the unprivileged users that it names.

All the machines are one set of namespaces, in which LDAP knows the users. There is no systemd and no package, so each line for
root, and each that starts a service, has a stand-in here. Every other line is run as it is written.
"""
import os
import re
import shlex
import warnings

import pytest
from harness import BIN, ROOT, Job, eventually
from test_directory import ALICE, BASE, Directory

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can become other users")
USERS = {"alice": ALICE, "bob": ALICE + 1, "admin": ALICE + 2, "tape": ALICE + 3, "aheadfs": ALICE + 4}
GROUPS = {"chip": "alice", "board": "bob"}
SERVERS = {"fs1": 7440, "fs2": 7450, "fs3": 7460}
USERS_MAY_MOUNT = os.stat("/dev/fuse").st_mode & 0o006 == 0o006
LOOPBACK_UP = "import fcntl, socket, struct; fcntl.ioctl(socket.socket(), 0x8914, struct.pack('16sH22x', b'lo', 0x49))"


class Site:
    """It stands in for a lab towards Directory, which hands it the way into the namespace that has LDAP."""

    def __init__(self, lab):
        self.scratch, self.adopt, self.launcher = lab.scratch, lab.adopt, []
        for folder in self.scratch.parent, self.scratch:
            folder.chmod(0o755)
        Directory(self).change("".join(
            [f"dn: uid={name},{BASE}\nobjectClass: account\nobjectClass: posixAccount\ncn: {name}\nuidNumber: {uid}\n"
             f"gidNumber: {uid}\nhomeDirectory: /\n\n" for name, uid in USERS.items() if name != "alice"] +
            [f"dn: cn={name},{BASE}\nobjectClass: posixGroup\ngidNumber: {5000 + len(name)}\nmemberUid: {member}\n\n"
             for name, member in GROUPS.items()]))
        # Every daemon dies with this process, and its mounts go with the namespace.
        world = self.adopt(Job(f"python3 -c {shlex.quote(LOOPBACK_UP)}; echo; exec sleep 600", "/",
                               [*self.enter, "unshare", "--net", "--mount"]))
        world.read_line()
        self.enter = ["nsenter", "--target", str(world.process.pid), "--mount", "--net"]
        self.run("root", f"""cd {self.scratch}; mkdir bin share etc; mount --bind {BIN} bin; install -d -o tape backups
                             for user in {' '.join(USERS)}; do install -d -o $user $user; done""")

    def server(self, *_):
        self.enter = self.launcher

    def start(self, user, script):
        script = re.sub(r"(?<= )/(share|backups)\b|/etc/aheadfs", lambda found: f"{self.scratch}/{found[1] or 'etc'}", script)
        script = re.sub(r"~(\w+)", lambda found: f"{self.scratch}/{found[1]}", script)
        script = re.sub(r"\bfs\d$|\bfs\d(?= )", lambda found: f"127.0.0.1:{SERVERS[found[0]]}", script)
        become = ["setpriv", f"--reuid={USERS[user]}", f"--regid={USERS[user]}", "--init-groups"] if user != "root" else []
        env = {"HOME": f"{self.scratch}/{user}", "PATH": f"{self.scratch}/bin:/usr/bin:/usr/sbin", "TMPDIR": "/tmp"}
        return self.adopt(Job(script, "/", [*self.enter, *become], env=env))

    def run(self, user, script, status=0):
        return self.start(user, script).finish(status)

    def await_mount(self, daemon, user, point):
        eventually(lambda: daemon.process.poll() is not None or self.run(user, f"mountpoint {point}", None).status == 0)
        assert daemon.process.poll() is None, daemon.errors

    def start_servers(self):
        for number in range(1, 4):
            self.run("root", f"cp -rp ~admin/site/server-{number} ~aheadfs; chown -R aheadfs ~aheadfs")
            self.start("aheadfs", f"exec ahead server --config ~/server-{number}/server.toml")
        eventually(lambda: "1 more may fail" in self.run("admin", "ahead cluster status ~/site", None).output)

    def start_client(self):
        if USERS_MAY_MOUNT:
            return self.await_mount(self.start("alice", "exec ahead client"), "alice", "~/share")
        warnings.warn("/dev/fuse is closed to users here, so Alice's own mount and doctor are not tried: she uses the shared one")
        self.run("alice", "ln -s /share ~/share")

    def start_host(self):
        config = self.scratch / "etc/host/client.toml"
        config.write_text(re.sub(r"'/(share|var/cache/aheadfs-host)'", lambda found: f"'{self.scratch}/{found[1].split('/')[-1]}'",
                                 config.read_text()))
        self.await_mount(self.start("root", f"exec ahead client --config {config}"), "root", " /share")


def test_a_new_administrator_gets_from_nothing_to_a_restored_backup(lab):
    site = Site(lab)
    site.run("alice", "mkdir ~/cpu; cd ~/cpu; echo adder >alu.v; echo 'alu.out: alu.v; cp $< $@' >Makefile")
    services = {"systemctl enable --now ahead-server": site.start_servers, "systemctl enable --now ahead-host": site.start_host,
                "systemctl --user enable --now ahead-client": site.start_client}
    of_the_machine = "apt ", "scp ", "loginctl ", "systemctl disable ", "chown -R aheadfs: "
    for prompt, command, remark in re.findall(r"^    (\w+\$|#) (.*?)(?:   +(.*))?$", (ROOT / "docs/operate/install.md").read_text(), re.M):
        if command in services:
            services.pop(command)()
        elif not command.startswith(of_the_machine) and (USERS_MAY_MOUNT or command != "ahead doctor"):
            fails = remark.startswith("fails: ")
            done = site.run(prompt[:-1] or "root", command, None if fails else 0)
            assert not fails or (done.status != 0 and remark.removeprefix("fails: ") in done.errors), command
    assert not services

    assert site.run("alice", "cd ~/share/chip; cat {cpu,cpu.monday,experiment}/alu.{v,out}; make -q -C experiment >&2").output == "adder\n" * 6
    assert site.run("alice", "cat /share/chip/cpu/alu.v; ! cat /share/board/layout").output == "adder\n"
    assert site.run("bob", "stat -c %U:%G /share/board/layout; df -h --output=size /share/board").output.split() == ["bob:board", "Size", "100M"]
    site.run("admin", "ahead fsck ~/site")
    site.run("tape", "ahead backup ~/credentials /backups/tuesday --since /backups/monday")
