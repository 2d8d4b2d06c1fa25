"""Drives ahead-lab. AHEAD_BIN names the folder of the programs to use."""
import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from .job import Job, local

ROOT = Path(__file__).resolve().parents[2]
PROGRAMS = ROOT / "tests/system/programs"
BIN = Path(os.environ.get("AHEAD_BIN", ROOT / "build/bin")).resolve()
KERNEL = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
LEASE_TERM = 0.6  # seconds


def ahead(words, cwd=".", status=0):
    """Runs one of `ahead`'s commands on this machine, as in ahead(f"fsck {lab.folder}")."""
    return local(f"{BIN}/ahead {words}", cwd, status)


def _options(**values):
    """--name=value for each that is given, and for each item of a list."""
    return [f"--{name.replace('_', '-')}={item}" for name, value in values.items() if value is not None
            for item in (value if isinstance(value, (list, tuple)) else [value])]


class Client:
    """The `options` of each method are those of Job: env and stdin."""

    def __init__(self, lab, name):
        self.lab, self.name = lab, name
        self.folder = lab.folder / name
        self.mount = self.folder / "mnt"

    def start(self, script, *flags, cwd=".", **options):
        """Starts a script under `ahead run FLAGS`, in that folder of the share."""
        stats = Path(tempfile.mkdtemp(dir=self.lab.scratch)) / "stats.json"
        launcher = [BIN / "ahead", "run", "--stats", stats, *flags, "--"]
        return self._adopt(Job(script, self.mount / cwd, launcher, stats, **options))

    def run(self, script, *flags, status=0, timeout=200, **options):
        return self.start(script, *flags, **options).finish(status, timeout)

    def start_plain(self, script, cwd=".", **options):
        """Starts a script on the plain mount."""
        return self._adopt(Job(script, self.mount / cwd, **options))

    def _adopt(self, job):
        with contextlib.suppress(FileNotFoundError, IndexError):  # It is stopped, or being started.
            job.daemons = [self.pid]
        return self.lab.adopt(job)

    def plain(self, script, status=0, timeout=200, **options):
        return self.start_plain(script, **options).finish(status, timeout)

    def link(self, *flags):
        """As in link("--rtt", "1s"), link("--cut") or link("--heal")."""
        self.lab.command("link", self.name, *flags)
        if any(flag.startswith("--cut") for flag in flags):
            self.lab.outlast_leases()

    def wire_bytes(self):
        """How many its link has carried so far: up, and down."""
        return tuple(map(int, self.lab.command("link", self.name, "--bytes").split()))

    def daemon(self, action):
        """kill, stop, pause, resume or start."""
        self.lab.command("daemon", self.name, action)

    def remove_socket(self):
        """Its jobs then stop waiting for another daemon."""
        (self.folder / "state/socket").unlink()

    @property
    def pid(self):
        return self.lab.pid(self.name)


class Lab:
    """A cluster, for a `with` block. `scratch` is an empty local folder that goes with it."""

    def __init__(self, servers=1, peer_rtt=None, settings=(), groups=None, leases=None, outages_outlast_leases=False,
                 is_virtual=False, standby_rtt=None, standby_mbit=None):
        """`leases` says whether its clients take read leases. By default AHEAD_LEASES does.

        With `outages_outlast_leases`, cutting a link or stopping a server returns once leases have run out, so that jobs must guess.
        With `is_virtual`, its clients have the settings that a virtual machine gets by default."""
        self._client_settings = ["clock_keeps_running = false"] * is_virtual
        self._outages_outlast_leases = outages_outlast_leases
        self._environment = {} if leases is None else {"AHEAD_LEASES": "on" if leases else "off"}
        self.servers, self.groups, self._jobs = servers, groups or 1, []
        self.launcher = []  # words before each ahead-lab command, as to start servers in a namespace
        self._up = _options(servers=servers, groups=groups, peer_rtt=peer_rtt, standby_rtt=standby_rtt, standby_mbit=standby_mbit,
                            set=settings, owner=os.getpid())

    def __enter__(self):
        self._top = Path(tempfile.mkdtemp(prefix="ahead-"))
        self.folder, self.scratch = self._top / "lab", self._top / "scratch"
        self.scratch.mkdir()
        try:
            self.command("up", *self._up)
        except BaseException:
            shutil.rmtree(self._top)
            raise
        return self

    def __exit__(self, *_):
        self.down()
        shutil.rmtree(self._top, ignore_errors=True)

    def down(self):
        for job in self._jobs:
            job.kill()
        self.command("down")

    def command(self, verb, *words):
        done = subprocess.run([*self.launcher, BIN / "ahead-lab", verb, self.folder, *map(str, words)], env=os.environ | self._environment,
                              stdin=subprocess.DEVNULL, capture_output=True, errors="replace")
        assert done.returncode == 0, done.stderr
        return done.stdout

    def client(self, name, rtt="0ms", mbit=1000, office=None, user=None, skew=None, settings=()):
        """`user` is "UID:GID[:GROUP...]"; `settings` are lines such as 'cache_size = "8MiB"'."""
        self.command("client", name, *_options(rtt=rtt, mbit=mbit, office=office, user=user, skew=skew,
                                               set=[*self._client_settings, *settings]))
        return Client(self, name)

    def shared_host(self, name, rtt="0ms", policy=None, settings=()):
        """Needs root. `policy` is as in its certificate: "host;users=1000-1999;root"."""
        self._top.chmod(0o711)
        self.command("client", name, "--shared", *_options(rtt=rtt, user=policy, set=[*self._client_settings, *settings]))
        return Client(self, name)

    def server(self, which, action):
        """kill, stop, pause, resume, wipe or start; `which` is a number, "1,3", "all" or "leader"."""
        self.command("server", which, action)
        if action in ("kill", "stop", "pause"):
            self.outlast_leases()

    def site(self, name, action):
        """Needs standby_rtt. `name` is main or standby, and `action` a server's, or cut, heal or follow."""
        self.command("site", name, action)

    def outlast_leases(self):
        if self._outages_outlast_leases:
            time.sleep(LEASE_TERM)

    def leader(self, volume=None):
        """The sequencer of the root volume, or of the volume at that path."""
        return int(self.command("server", f"leader:{volume}" if volume else "leader", "number"))

    def volume(self, verb, path, group=None, status=0):
        """As in volume("create", "tools", group=2) or volume("move", "tools", group=1)."""
        return ahead(f"volume {verb} {self.folder} {path} {' '.join(_options(group=group))}", status=status)

    def volumes(self):
        """What `ahead volume list --json` says, by path."""
        return {one["path"]: one for one in json.loads(ahead(f"volume list {self.folder} --json").output)}

    def partition(self, which, *flags):
        """Needs peer_rtt. The flags are --mute and --deaf; "all" heals."""
        self.command("partition", which, *flags)

    def server_config(self, number):
        return tomllib.loads((self.folder / f"server-{number}/server.toml").read_text())

    def pid(self, part):
        """Of a client by its name, or of "server-1"."""
        return int((self.folder / part / "pid").read_text().split()[0])

    def logs(self):
        paths = sorted([*self.folder.glob("*/log"), *self.folder.glob("standby/*/log")])
        return {str(path.parent.relative_to(self.folder)): path.read_text(errors="replace") for path in paths}

    def on_server_disk(self, text):
        return subprocess.run(["grep", "-rqsF", text, *self.folder.glob("server-*/data")]).returncode == 0

    def adopt(self, job):
        """The job is killed when the lab goes down."""
        self._jobs = [other for other in self._jobs if other.process.returncode is None] + [job]
        return job
