"""The lab under test, and the record of what happens in it."""
import contextlib
import gzip
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from .machine import Machine, take_as_synced

HERE = Path(__file__).resolve().parent
BIN = Path(os.environ.get("AHEAD_BIN", HERE.parents[1] / "build/bin")).resolve()
CLIENT_PORT, EVERYBODY = 17440, 4300
DIRECTORY_REFRESH, LOCK_LEASE, SLEEP_AFTER = 1, 10, 2  # seconds
GROUPS = {1: (1, 2, 3), 2: (4, 5, 6)}
VOLUMES = {"one": 1, "two": 2, "three": 1, "four": 2, "vault": 2, "quota": 1, "wall/inner": 2}
HARSH_VOLUMES = {"room": 1, "rolled": 2, "broken": 1, "drowsy": 2}  # each for one kind of trial
SHELF = "shelf"  # a folder with one more volume, whose name keeps changing
QUOTA = 128 * 1024
DEFECT = re.compile(r".*(internal error at|terminate called|Sanitizer|[Aa]ssertion).*")

subprocess._USE_VFORK = False  # or a child that waits on a mount would stop all our threads
now = time.monotonic


@dataclass(frozen=True)
class Seat:
    """A user on a client. On a shared host the processes really have that uid."""
    client: str
    uid: int
    shared: bool = False


NEAR = Seat("near", 0)  # beside the servers, and never harmed
IN_OFFICE = "--set=office_cache = '{}'"
WORKSTATIONS = {Seat("u4201", 4201): ("20ms", "on", "--set=cache_size = '4MiB'"), Seat("u4202", 4202): ("40ms", "off", IN_OFFICE),
                Seat("u4203", 4203): ("60ms", "on", IN_OFFICE), Seat("u4204", 4204): ("80ms", "off")}  # with their links and leases
SEATS = [*WORKSTATIONS, Seat("farm", 4201, True), Seat("farm", 4205, True)]
ROUND_TRIPS = {seat.client: rtt for seat, (rtt, *_) in WORKSTATIONS.items()} | {"farm": "30ms"}
LEASING = {seat.client for seat, (_, leases, *_) in WORKSTATIONS.items() if leases == "on"} | {"farm"}
# In a harsh run this one is a virtual machine that gets paused. It wants leases, but has no word that its clock keeps running.
VIRTUAL = "u4204"
# In a rolling upgrade these keep the earlier release: one with leases, and one without.
NOT_UPGRADED = "u4203", "u4204"
# Each of these belongs to one lane of trials, which alone harm it.
CRASHING, CUT_OFF, WATCHING = Seat("crashing", 4206), Seat("cutoff", 4207), Seat("watching", 4208)


class Failed(Exception):
    pass


class Record:
    """A compressed file with one JSON object on each line."""

    def __init__(self, folder):
        self.folder, self._lock = Path(folder), threading.Lock()
        self.folder.mkdir(parents=True, exist_ok=True)
        self._file = gzip.open(self.folder / "record.jsonl.gz", "wt", compresslevel=1)

    def add(self, what, **fields):
        line = json.dumps({"what": what, "at": now(), **fields}, separators=",:")
        with self._lock:
            print(line, file=self._file, flush=True)

    def close(self):
        self._file.close()

    @staticmethod
    def read(folder):
        entries = []
        with gzip.open(Path(folder) / "record.jsonl.gz", "rt") as file:
            try:
                entries.extend(map(json.loads, file))
            except EOFError:  # It is still being written, and the checker will miss its end.
                pass
        return entries


def run(*words, env=None, timeout=300, shown=1500):
    try:
        done = subprocess.run(list(map(str, words)), env=os.environ | (env or {}), stdin=subprocess.DEVNULL,
                              capture_output=True, errors="replace", timeout=timeout)
    except subprocess.TimeoutExpired:
        raise Failed(f"{' '.join(map(str, words))}: no end after {timeout} s") from None
    if done.returncode:
        raise Failed(f"{' '.join(map(str, words))}: status {done.returncode}: {(done.stdout + done.stderr)[-shown:]}")
    return done.stdout


def proc_fields(pid):
    """Those of /proc/PID/stat from the state on, or none."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


class Rig:
    """Two groups of three servers. A server lives in a `slot`, which is an address; replacing it changes its id."""

    def __init__(self, record, harsh=False, earlier=None):
        """`earlier` is a folder with the programs of a release from which to upgrade."""
        self.record, self.stopping = record, threading.Event()
        self.harsh, self.machines = harsh, {}  # Only a harsh run has machines, by slot or by client.
        self.top = Path(tempfile.mkdtemp(prefix="history-"))
        self.lab, self.members, self.local = self.top / "lab", self.top / "members", self.top / "local"
        self.ids = {slot: slot for slots in GROUPS.values() for slot in slots}
        self.earlier, self.outdated = earlier, {*self.ids, *NOT_UPGRADED} if earlier else set()
        self.paths = VOLUMES | (HARSH_VOLUMES if harsh else {})  # of volumes, with their first groups
        self.unmounted, self._routes, self._started = set(), {}, []
        self.shim = {"LD_PRELOAD": str(self.top / "shim.so"), "HISTORY_MEMBERS": str(self.members)}

    def up(self, crowded):
        os.umask(0o022)
        self.top.chmod(0o711)
        for folder in "bin", "plans", "local", "backups":
            (self.top / folder).mkdir()
        for path in BIN / "ahead", BIN / "ahead-runtime", BIN / "ahead-admin", HERE / "worker.py":
            shutil.copy(path, self.top / "bin")  # where every user can reach them
        if self.earlier:
            shutil.copytree(self.earlier, self.top / "earlier")
            shutil.copy(BIN / "ahead-lab", self.top / "earlier")  # which starts the programs beside it
        run("cc", "-shared", "-fPIC", "-O1", "-o", self.top / "shim.so", HERE / "shim.c")
        if self.harsh:
            run("cc", "-shared", "-fPIC", "-O1", "-o", self.top / "machine.so", HERE / "machine.c")
            self.machines = {part: Machine.at(self.top / f"machine-{part}") for part in (*self.ids, *ROUND_TRIPS)}
        for seat in SEATS:
            (self.members / f"u{seat.uid}").mkdir(parents=True, exist_ok=True)
            (self.members / f"u{seat.uid}/{EVERYBODY}").touch()
        settings = [f'directory_refresh = "{DIRECTORY_REFRESH}s"', f'lock_lease = "{LOCK_LEASE}s"', 'sweep_every = "20s"']
        self.settings = settings + ["spread_above = 2"] * crowded
        if self.harsh and not self.earlier:
            self.settings.append(f'sleep_after = "{SLEEP_AFTER}s"')
        self.command("up", "--servers=6", "--groups=2", "--peer-rtt=0ms", f"--owner={os.getpid()}", *(f"--set={line}" for line in self.settings))
        self.network = tomllib.loads((self.lab / "lab.toml").read_text())["network"]
        self._link_the_groups()
        self.add_client("near", "0ms", "off", "--user=0:0")
        run("mkdir", "-m777", self.mount("near") / "root", self.mount("near") / "wall", self.mount("near") / SHELF)
        for path, group in (self.paths | {f"{SHELF}/none": 2}).items():
            self.ahead("volume", "create", self.lab, path, "--group", group)
        self.ahead("quota", "set", self.lab, "quota", QUOTA, "--each-user")
        if self.harsh:
            self.ahead("quota", "set", self.lab, "room", "2GiB")  # which has its files counted
        office = self._start_office_cache()
        for seat, (rtt, leases, *options) in WORKSTATIONS.items():
            if self.harsh and seat.client == VIRTUAL:
                leases, options = "on", [*options, "--set=clock_keeps_running = false"]
            self.add_client(seat.client, rtt, leases, f"--user={seat.uid}:{seat.uid}+directory", *(option.format(office) for option in options))
        self.add_client("farm", ROUND_TRIPS["farm"], "on", "--shared", "--user=host;users=4200-4299")
        if not self.earlier:
            self.add_client("gateway", "2ms", "on", "--shared", "--user=host;users=4200-4299;gateway")
        for seat in [CRASHING, CUT_OFF] + [WATCHING] * self.harsh:
            self.add_client(seat.client, "60ms", "on", f"--user={seat.uid}:{EVERYBODY}")
        for client in ROUND_TRIPS if self.harsh else ():
            with open(self.lab / client / "environment", "a") as file:
                file.writelines(f"{name}={value}\n" for name, value in self._on_machine(client).items())
            self.command("daemon", client, "stop")
            self.command("daemon", client, "start")

    def _on_machine(self, part, *libraries):
        """The environment that puts it there."""
        if part not in self.machines:
            return {}
        return {"LD_PRELOAD": ":".join([str(self.top / "machine.so"), *libraries]), "HISTORY_MACHINE": str(self.top / f"machine-{part}")}

    def _start_office_cache(self):
        address, folder = f"{self.network}.60:17450", self.lab / "office"
        folder.mkdir()
        (folder / "office.toml").write_text(f"listen = '{address}'\nfolder = '{folder}/cache'\ncache_size = '64MiB'\n")
        with open(folder / "log", "w") as log:
            self._started.append(subprocess.Popen([BIN / "ahead", "office-cache", "--config", folder / "office.toml"], stdout=log, stderr=log))
        return address

    def _link_the_groups(self):
        """Borrows a client's link, named `between`, and restarts the servers so that the groups talk over it."""
        self.add_client("between", "0ms", "off", "--mbit=0")
        self.command("daemon", "between", "stop")
        entrances = tomllib.loads((self.lab / "between/client.toml").read_text())["servers"]
        self._routes = {slot: address.split(":")[1] for slot, address in enumerate(entrances, 1)}
        self.command("server", "all", "stop")
        for slot in self.ids if self.harsh else ():
            take_as_synced(self.folder(slot) / "data")
        self.start(*self.ids)
        self.await_health()

    def down(self):
        try:
            for log in self.lab.glob("*/log"):
                text = log.read_text(errors="replace")
                (self.record.folder / f"{log.parent.name}.log").write_text(text)
                if found := DEFECT.search(text):
                    self.trouble("P36", f"{log.parent.name} logged: {found.group()}")
            self.command("down")
        finally:
            for process in self._started:
                process.kill()
                process.wait()
        shutil.rmtree(self.top, ignore_errors=True)

    def trouble(self, promise, text):
        self.record.add("trouble", promise=promise, text=text)

    def programs(self, part, present=BIN):
        """The folder with those of a slot or a client."""
        return self.top / "earlier" if part in self.outdated else present

    def command(self, verb, *words, **options):
        part = 1 if verb == "up" else words[0] if verb in ("client", "daemon") else None
        return run(self.programs(part) / "ahead-lab", verb, self.lab, *words, **options)

    def ahead(self, *words, **options):
        return run(BIN / "ahead", *words, env=self.shim, **options)

    def interrupt(self, seconds, *words):
        """Starts a command, and kills it."""
        with contextlib.suppress(Failed):
            self.ahead(*words, timeout=seconds)

    def insist(self, attempt, tries=5):
        """The administrator's commands may fail while servers do, and can then be run again."""
        for number in range(tries):
            try:
                return attempt(number)
            except Failed as failure:
                self.record.add("retry", text=str(failure))
                if number == tries - 1:
                    raise
                time.sleep(2)

    def add_client(self, name, rtt, leases, *options):
        leases = "off" if os.environ.get("AHEAD_LEASES") == "off" else leases
        self.command("client", name, f"--rtt={rtt}", *options, env={"AHEAD_LEASES": leases})

    def mount(self, client):
        return self.lab / client / "mnt"

    def folder(self, slot):
        return self.lab / f"server-{self.ids[slot]}"

    def slow_file(self, slot):
        return self.top / f"slow-{slot}"

    def pid(self, part):
        """Of a client or "server-SLOT", if it runs."""
        pid, started = (self.lab / part / "pid").read_text().split()
        fields = proc_fields(pid)
        return int(pid) if fields and fields[19] == started and fields[0] != "Z" else None

    def spawn(self, folder, group, slot=0):
        routes = {f"HISTORY_ROUTE_{other}": port for other, port in self._routes.items() if other not in GROUPS[group]}
        disk = {"HISTORY_SLOW": str(self.slow_file(slot))} | self._on_machine(slot, self.shim["LD_PRELOAD"])
        with open(folder / "log", "a") as log:
            print(f"--- started at {now():.3f} ---", file=log, flush=True)
            process = subprocess.Popen([self.programs(slot) / "ahead-server", "--config", folder / "server.toml"],
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, cwd="/",
                                       env=os.environ | self.shim | routes | disk)
        self._started = [other for other in self._started if other.poll() is None] + [process]
        return process

    def start(self, *slots):
        """Does not wait, and leaves the pid where ahead-lab looks for it."""
        for slot in slots:
            process = self.spawn(self.folder(slot), group_of(slot), slot)
            (self.lab / f"server-{slot}/pid").write_text(f"{process.pid} {proc_fields(process.pid)[19]}")

    def act(self, action, *slots):
        self.command("server", ",".join(map(str, slots)), action)

    def status(self):
        try:
            return self.ahead("cluster", "status", self.lab, shown=1 << 20)
        except Failed as failure:
            return str(failure)

    def await_health(self, seconds=150, may_end=None):
        """Until each group says that one more server may fail. `may_end` is the slot of one whose disk has failed."""
        deadline = now() + seconds
        while (status := self.status()).count("1 more may fail") < len(GROUPS):
            for slot in self.ids:
                if not self.pid(f"server-{slot}"):
                    last = (self.folder(slot) / "log").read_text(errors="replace")[-500:]
                    if slot != may_end:
                        self.trouble("P36", f"server {self.ids[slot]} ended by itself: {last}")
                    may_end = None if slot == may_end else may_end
                    self.start(slot)
                    time.sleep(3)
            if now() > deadline:
                raise Failed(f"the servers were not all back after {seconds} s:\n{status}")
            time.sleep(0.3)

    def volumes(self):
        return {row["path"].lstrip("/"): row for row in json.loads(self.ahead("volume", "list", self.lab, "--json"))}


def group_of(slot):
    return next(group for group, slots in GROUPS.items() if slot in slots)
