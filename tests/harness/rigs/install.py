"""Follows docs/operate/install.md, as the unprivileged users that it names."""
import os
import re
import shlex
import warnings

from harness import BIN, ROOT, Job, eventually
from harness.rigs.ldap import ALICE, BASE, Directory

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
        world = self.adopt(Job(f"python3 -c {shlex.quote(LOOPBACK_UP)}; echo; exec sleep 1800", "/",
                               [*self.enter, "unshare", "--net", "--mount"]))
        world.read_line()
        self.enter = ["nsenter", "--target", str(world.process.pid), "--mount", "--net"]
        self.run("root", f"""cd {self.scratch}; mkdir bin share stand-ins; mount --bind {BIN} bin; install -d -o tape backups
                             for user in {' '.join(USERS)}; do install -d -o $user $user; done
                             install -d -o admin sent; install -d -o bob filer; install -m 666 /dev/null services
                             cp /etc/fuse.conf .; mount --bind fuse.conf /etc/fuse.conf
                             ln -s /bin/true stand-ins/apt; ln -s /bin/true stand-ins/loginctl""")
        stand_ins = {"scp": f"cp $1 $2 {self.scratch}/sent/$3", "systemctl": f'echo "$*" >{self.scratch}/services'}
        for name, script in stand_ins.items():
            (self.scratch / "stand-ins" / name).write_text(f"#!/bin/sh\n{script}\n")
            (self.scratch / "stand-ins" / name).chmod(0o755)

    def server(self, *_):
        self.enter = self.launcher

    def programs_of(self, user):
        return f"{self.scratch}/bin"

    def start(self, user, script):
        script = re.sub(r"(?<= )/(share|backups|filer)\b", lambda found: f"{self.scratch}/{found[1]}", script)
        script = re.sub(r"~(\w+)", lambda found: f"{self.scratch}/{found[1]}", script)
        script = re.sub(r"\bfs\d$|\bfs\d(?= )", lambda found: f"127.0.0.1:{SERVERS[found[0]]}", script)
        become = ["setpriv", f"--reuid={USERS[user]}", f"--regid={USERS[user]}", "--init-groups"] if user != "root" else []
        env = {"HOME": f"{self.scratch}/{user}", "TMPDIR": "/tmp",
               "PATH": f"{self.programs_of(user)}:{self.scratch}/stand-ins:/usr/bin:/usr/sbin"}
        return self.adopt(Job(script, "/", [*self.enter, *become], env=env))

    def run(self, user, script, status=0):
        return self.start(user, script).finish(status)

    def await_mount(self, daemon, user, point):
        eventually(lambda: daemon.process.poll() is not None or self.run(user, f"mountpoint {point}", None).status == 0)
        assert daemon.process.poll() is None, daemon.errors

    def set_up(self, sent_to, command, service, own_folder=None):
        """`sent_to` is as scp was given it. The machine has `own_folder` to itself, under its name in the scratch folder."""
        user, machine, name = re.split("[@:]", sent_to)
        self.run("root", f"mkdir -p ~{user} ~{machine}/; mv ~sent/{sent_to} ~{user}/{name}; chown -R {user} ~{user}/{name}")
        if own_folder:
            command = f"unshare --mount sh -ec 'mount --bind ~{machine}/ {own_folder}; {command}'"
        self.run(user, command)
        assert (self.scratch / "services").read_text().endswith(f"enable --now {service}\n")

    def start_servers(self, command):
        for machine in SERVERS:
            self.set_up(f"root@{machine}:server", command, "ahead-server", "/var/lib")
            self.start("aheadfs", f"exec ahead server --config ~{machine}/aheadfs/server.toml")
        eventually(lambda: "1 more may fail" in self.run("admin", "ahead cluster status ~/site", None).output)

    def start_client(self, command):
        self.set_up("alice@desk:keys", command, "ahead-client")
        if USERS_MAY_MOUNT:
            return self.await_mount(self.start("alice", "exec ahead client"), "alice", "~/share")
        warnings.warn("/dev/fuse is closed to users here, so Alice's own mount and doctor are not tried: root mounts for her")
        self.run("admin", "ahead host add ~/site desk --out ~/desk")
        config = self.scratch / "admin/desk/client.toml"
        config.write_text(config.read_text().replace("/var/cache", f"{self.scratch}/desk"))
        self.await_mount(self.start("root", f"exec ahead client --config {config} --mount ~alice/share"), "alice", "~/share")

    def start_host(self, command):
        self.set_up("root@farm7:host", command, "ahead-host", "/etc")
        config = self.scratch / "farm7/aheadfs/host/client.toml"
        config.write_text(re.sub(r"'/(share|var/cache/aheadfs-host)'",
                                 lambda found: f"'{self.scratch}/{found[1].split('/')[-1]}'",
                                 config.read_text()))
        self.await_mount(self.start("root", f"exec ahead client --config {config}"), "root", " /share")


def commands_in(page):
    """The prompt, the command and the remark of each."""
    return re.findall(r"^    (\w+\$|#) (.*?)(?:   +(.*))?$", (ROOT / "docs/operate" / page).read_text(), re.M)


def follow_the_guide(site):
    site.run("alice", "mkdir ~/cpu; cd ~/cpu; echo adder >alu.v; echo 'alu.out: alu.v; cp $< $@' >Makefile")
    site.run("bob", """mkdir -p /filer/pcb/{scratch,.snapshot/nightly,notes}; cd /filer/pcb; setfacl -dm g:chip:rx notes
                       echo secret | tee draft costs >scratch/f; chmod 600 draft costs""")
    services = {"~/server": site.start_servers, "~/host": site.start_host, "~/keys": site.start_client}
    for prompt, command, remark in commands_in("install.md"):
        if command.startswith("ahead setup "):
            services.pop(command.split()[2])(command)
        elif USERS_MAY_MOUNT or command != "ahead doctor":
            fails = remark.startswith("fails: ")
            done = site.run(prompt[:-1] or "root", command, None if fails else 0)
            assert not fails or (done.status != 0 and remark.removeprefix("fails: ") in done.errors), command
    assert not services

    built = site.run("alice", "cd ~/share/chip; cat {cpu,cpu.monday,experiment}/alu.{v,out}; make -q -C experiment >&2")
    assert built.output == "adder\n" * 6
    assert site.run("alice", "cat /share/chip/cpu/alu.v; ! ls /share/board").output == "adder\n"
    assert "Permission denied" in site.run("bob", "cat /share/chip/cpu/alu.v", 1).errors
    board = site.run("bob", "stat -c %U:%G /share/board/layout; df -h --output=size /share/board")
    assert board.output.split() == ["bob:board", "Size", "100M"]
    lists = "getfacl costs notes pins"
    assert site.run("bob", f"cd /share/board/pcb; ls -A; {lists}").output == \
        "costs\nnotes\npins\n" + site.run("bob", f"cd /filer/pcb; {lists}").output
    site.run("admin", "ahead fsck ~/site")
    site.run("tape", "ahead backup ~/credentials /backups/tuesday --since /backups/monday")
