"""Where an audit runs: in a lab, or with clients here and servers on other machines."""
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness import BIN, Job, eventually, local

from . import faults
from .quota_probe import QuotaProbe
from .record import tokens_on_disk
from .snapshot_probe import SnapshotProbe
from .staleness_probe import JobStalenessProbe, StalenessProbe

DEFECT = re.compile(r"internal error at|terminate called|Sanitizer|runtime error:")
SKEWS = [0, 300, 0, -420]  # seconds, for each client in turn


def _ahead(*words):
    return subprocess.run([BIN / "ahead", *words], capture_output=True, text=True, timeout=1200)


class OfficeCache:
    def __init__(self, scratch):
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.setting = f'office_cache = "127.0.0.1:{free.getsockname()[1]}"'
        self.scratch, self.folder = scratch, scratch / "office"
        (scratch / "office.toml").write_text(f'{self.setting.replace("office_cache", "listen")}\nfolder = "office"\n')
        self.start()

    def start(self):
        self.job = Job(f"exec {BIN}/ahead office-cache --config office.toml", self.scratch)

    def pause(self, paused):
        self.job.process.send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def stop(self):
        self.job.process.terminate()
        self.job.finish(None)
        self.folder.mkdir(exist_ok=True)

    def kill(self, wipe=False):
        self.job.kill()
        self.job.finish(None)
        if wipe:
            shutil.rmtree(self.folder, ignore_errors=True)


class Site:
    """Clients have skewed clocks, some use the office cache, and some have little room."""

    def __init__(self, record, scratch, cluster, clients, first_case=0, groups=1):
        self.groups, self.volumes = groups, {}  # besides the root volume: the group that each was last seen on, by path
        self.faults = self.faults + [faults.MoveFaults] * (groups > 1)
        self.record, self.scratch, self.cluster = record, scratch, cluster
        self.first_case, self.wing = first_case, f"cases-from-{first_case}"  # other machines have other wings
        self.office = OfficeCache(scratch)
        self.steady_mount = self._client("steady", 0, []).mount
        settings = [[], [self.office.setting], ['cache_size = "4MiB"']]
        guessing = [[], ["read_leases = false"]]  # a client without leases guesses wrong more often
        self.clients = {f"c{n}": self._client(f"c{n}", SKEWS[n % len(SKEWS)], settings[n % len(settings)] + guessing[n % 2])
                        for n in range(clients)}

    def make_folder(self, name):
        """For one kind of work, at the top of the share. A volume gets a quota, so that `ahead fsck` checks its usage."""
        if self.groups == 1:
            return (self.steady_mount / name).mkdir()
        group = self.groups - len(self.volumes) % self.groups
        local(f"""{BIN}/ahead volume create {self.cluster} {name} --group {group} --mode 777
                  {BIN}/ahead quota set {self.cluster} {name} 1TiB""")
        self.volumes[name] = group

    def fresh_mount(self):
        return self._client("fresh", 0, []).mount

    def side_loads(self):
        staleness_probe = StalenessProbe(self, self._client("staleness_probe", 0, []))
        snapshot_probe = SnapshotProbe(self, self._client("snapshot_probe", 0, ['cache_size = "4MiB"']))
        job_probe = JobStalenessProbe(self, self._client("job_probe", 0, []))
        loads = [staleness_probe.keep, staleness_probe.deafen, job_probe.keep, snapshot_probe.write, snapshot_probe.keep]
        if self.groups > 1:  # it needs a volume of its own
            loads.append(QuotaProbe(self, [job_probe.reader, snapshot_probe.reader]).keep)
        return loads

    def inspect(self):
        fsck = _ahead("fsck", self.cluster)
        self.record.add("troubles", *[f"fsck: {fsck.stdout}{fsck.stderr}"] * (fsck.returncode != 0))
        for name, log in self._logs().items():
            (self.record.folder / f"{name}.log").write_text(log)
            self.record.add("troubles", *(f"{name}: {line}" for line in log.splitlines() if DEFECT.search(line)))

    def close(self):
        self.office.kill()


class LabSite(Site):
    def __init__(self, record, lab, clients):
        self.lab, self._scanned = lab, set()
        self.round_trips = {f"c{n}": ["60ms", "20ms", "2ms", "120ms"][n % 4] for n in range(clients)}
        self.faults = [faults.ClientFaults, faults.LinkFaults,
                       faults.ClusterFaults if lab.servers > 1 else faults.LoneServerFaults]
        if lab.servers == 1:
            self._watch_syncs()
        super().__init__(record, lab.scratch, lab.folder, clients, groups=lab.groups)

    def _client(self, name, skew, settings):
        return self.lab.client(name, self.round_trips.get(name, "0ms"), skew=f"{skew}s", settings=settings)

    def _logs(self):
        return self.lab.logs()

    @staticmethod
    def deafen(client, deaf):
        client.link("--cut-down" if deaf else "--heal")

    def disk(self, server):
        return self.lab.folder / f"server-{server}/data"

    def await_all(self):
        if self.lab.servers > 1:
            eventually(lambda: _ahead("cluster", "status", self.cluster).stdout.count("1 more may fail") == self.lab.groups, 120)

    def watch_servers(self, until):
        while not until.wait(10):
            self.scan_disks()
        self.scan_disks()

    def scan_disks(self):
        found = tokens_on_disk(*self.lab.folder.glob("server-*/data"))
        self.record.add("disk", *found - self._scanned)
        self._scanned |= found

    def _watch_syncs(self):
        """Restarts the server under programs/synced.c."""
        self._synced = self.lab.scratch / "synced"
        self._synced.mkdir()
        local(f"cc -shared -fPIC -o {self._synced}.so {Path(__file__).with_name('programs')}/synced.c")
        self.lab.server(1, "stop")
        for path in self.disk(1).rglob("*"):
            os.setxattr(path, "user.synced", str(path.stat().st_size).encode())
        (self.lab.folder / "server-1/environment").write_text(f"LD_PRELOAD={self._synced}.so\n")
        self.lab.server(1, "start")

    def drop_unsynced(self):
        for path in filter(Path.is_file, self.disk(1).rglob("*")):
            synced = int(os.getxattr(path, "user.synced")) if "user.synced" in os.listxattr(path) else 0
            os.truncate(path, min(synced, path.stat().st_size))


class Daemon:
    """A client of real servers. It answers to the same calls as a lab's."""

    def __init__(self, folder, user, skew, settings):
        self.name, self.folder, self.mount = folder.name, folder, folder / "mnt"
        self.mount.mkdir(parents=True)
        shutil.copytree(user / "credentials", folder / "credentials")
        servers = re.search(r"^servers = \[.*?\]", (user / "client.toml").read_text(), re.M | re.S)[0]
        (folder / "client.toml").write_text("\n".join(
            [servers, 'credentials = "credentials"', 'folder = "state"', 'mount = "mnt"', "clock_keeps_running = true", *settings, ""]))
        self._clock = {"LD_PRELOAD": str(BIN / "ahead-skewed-clock.so"), "AHEAD_SKEW": str(skew)}
        self.daemon("start")

    def daemon(self, action):
        if action == "start":
            self._job = Job(f"exec {BIN}/ahead client --config client.toml 2>> log", self.folder, env=self._clock)
            eventually(lambda: os.path.ismount(self.mount), 300)
        elif action == "kill":
            self._job.kill()
            local(f"fusermount3 -uz {self.mount}", status=None)
            self._job.process.wait(30)  # Until it has gone, it holds its folder's lock against a successor.
        else:
            self._job.process.send_signal(signal.SIGSTOP if action == "pause" else signal.SIGCONT)


class RemoteSite(Site):
    """Somebody else harms the servers and the network, and scans the servers' disks."""
    faults = [faults.ClientFaults]

    def __init__(self, record, scratch, cluster, user, clients, first_case, groups):
        self._user, self._daemons = user, []
        super().__init__(record, scratch, cluster, clients, first_case, groups)

    def _client(self, name, skew, settings):
        self._daemons.append(Daemon(self.scratch / name, self._user, skew, settings))
        return self._daemons[-1]

    @staticmethod
    def deafen(client, deaf):
        client.daemon("pause" if deaf else "resume")

    def watch_servers(self, until):
        """Notes when the sequencer changed or was missing."""
        before, asked = None, time.time()
        while not until.wait(0.5):
            since, asked = asked, time.time()
            now = re.findall(r"^ *(\d+) .* sequencer$", _ahead("cluster", "status", self.cluster).stdout, re.M)
            if now != before or not now:
                self.record.add("outages", {"kind": "outage", "target": "servers", "start": since, "end": time.time()})
            before = now

    def _logs(self):
        return {daemon.name: (daemon.folder / "log").read_text(errors="replace") for daemon in self._daemons}

    def close(self):
        super().close()
        for daemon in self._daemons:
            daemon.daemon("kill")
