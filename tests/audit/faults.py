"""Each fault is a generator: it does the harm, yields how long that lasts, and mends it."""
import os
import shutil
import time
from pathlib import Path

from harness import BIN, Job, local

LOCK_LEASE = 4  # seconds: short, so that holders get fenced


def _lasting(random):
    return random.choice([0.1, 0.4, 1, 2, 3, LOCK_LEASE + 1])


def _replace(folder, copy):
    for entry in folder.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    for entry in copy.iterdir():
        entry.rename(folder / entry.name)
    copy.rmdir()


def _copy(folder, copy):
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(folder, copy)


class Faults:
    """Its public methods are the faults. `note` is what the record will say of the present one."""
    target = None

    def __init__(self, site, recorder, random):
        self.site, self.recorder, self.random, self.note = site, recorder, random, {}

    def kinds(self):
        return [name for name in dir(self) if callable(getattr(self, name)) and name[0] != "_"
                and not hasattr(Faults, name)]

    def inflict(self, until, gap, only=None):
        kinds = [kind for kind in self.kinds() if only is None or kind in only]
        while kinds and not until.wait(gap * self.random.uniform(0.5, 1.5)):
            kind = self.random.choice(kinds)
            self.note = {"kind": kind, "target": self.target, "start": time.time()}
            for seconds in getattr(self, kind)():
                time.sleep(seconds)
            self.recorder.record.add("faults", {**self.note, "end": time.time()})


class ClientFaults(Faults):
    def _client(self, silences=False):
        self.note["target"] = name = self.random.choice(list(self.site.clients))
        self.note["silences"] = silences and name
        return self.site.clients[name]

    def kill_daemon(self):
        (client := self._client()).daemon("kill")
        yield 0.2
        client.daemon("start")

    def kill_daemon_and_age_cache(self):
        client, copy = self._client(), self.site.scratch / "old-cache"
        client.daemon("pause")
        (client.folder / "state/cache").mkdir(0o700, exist_ok=True)  # delete_cache may have come just before
        _copy(client.folder / "state/cache", copy)
        client.daemon("resume")
        yield 2
        client.daemon("kill")
        _replace(client.folder / "state/cache", copy)
        client.daemon("start")

    def delete_cache(self):
        shutil.rmtree(self._client().folder / "state/cache", ignore_errors=True)
        yield 0

    def pause_daemon(self):
        (client := self._client(silences=True)).daemon("pause")
        yield _lasting(self.random)
        client.daemon("resume")

    def kill_job(self):
        for process, job in list(self.recorder.running.items())[-1:]:
            job["killed"] = True
            process.kill()
        yield 0

    def kill_office_cache(self):
        self.site.office.kill(wipe=self.random.random() < 0.5)
        yield _lasting(self.random)
        self.site.office.start()

    def age_and_spoil_office_cache(self):
        """It is stopped in order, so that it trusts what it then finds."""
        office, copy = self.site.office, self.site.scratch / "old-office"
        office.stop()
        _copy(office.folder, copy)
        office.start()
        yield 2
        office.stop()
        _replace(office.folder, copy)
        for path in filter(Path.is_file, office.folder.rglob("*")):
            if path.name != "index" and path.stat().st_size:
                with open(path, "r+b") as file:
                    for _ in range(20):
                        os.pwrite(file.fileno(), b"spoilt", self.random.randrange(path.stat().st_size))
        office.start()

    def pause_office_cache(self):
        self.site.office.pause(True)
        yield _lasting(self.random)
        self.site.office.pause(False)


class LinkFaults(Faults):
    _client = ClientFaults._client

    def _cut(self, how):
        (client := self._client(silences=True)).link(how)
        yield _lasting(self.random)
        client.link("--heal")

    def cut_link(self):
        return self._cut("--cut")

    def cut_link_up(self):
        return self._cut("--cut-up")

    def cut_link_down(self):
        return self._cut("--cut-down")

    def slow_link(self):
        (client := self._client()).link("--rtt", "600ms")
        yield _lasting(self.random)
        client.link("--rtt", self.site.round_trips[client.name])


class ServerFaults(Faults):
    target = "servers"

    def _stop(self, which, action, mend):
        self.site.lab.server(which, action)
        yield _lasting(self.random)
        self.site.lab.server(which, mend)
        self.site.await_all()

    def kill_all_servers(self):
        return self._stop("all", "kill", "start")

    def pause_all_servers(self):
        self.note["silences"] = "all"
        return self._stop("all", "pause", "resume")


class LoneServerFaults(ServerFaults):
    def lose_power(self):
        self.site.lab.server("all", "kill")
        self.site.drop_unsynced()
        self.site.lab.server("all", "start")
        yield 0


class ClusterFaults(ServerFaults):
    def _leader(self):
        return self.site.lab.leader(self.random.choice([None, *self.site.volumes]) if self.site.volumes else None)

    def _server(self):
        return self._leader() if self.random.random() < 0.6 else self.random.randint(1, self.site.lab.servers)

    def _some_of_a_group(self, count):
        first = 1 + 3 * (self.random.randrange(self.site.lab.groups) if self.site.volumes else 0)
        return ",".join(map(str, self.random.sample(range(first, first + 3), count)))

    def kill_server(self):
        return self._stop(self._server(), "kill", "start")

    def kill_two_servers(self):
        return self._stop(self._some_of_a_group(2), "kill", "start")

    def pause_server(self):
        return self._stop(self._server(), "pause", "resume")

    def wipe_server(self):
        self.site.scan_disks()
        return self._stop(self._server(), "wipe", "start")

    def restore_old_disk(self):
        lab, server, copy = self.site.lab, self._server(), self.site.scratch / "old-disk"
        lab.server(server, "pause")
        _copy(self.site.disk(server), copy)
        lab.server(server, "resume")
        yield 3
        self.site.scan_disks()
        lab.server(server, "kill")
        _replace(self.site.disk(server), copy)
        lab.server(server, "start")
        self.site.await_all()

    def _partition(self, *flags):
        self.site.lab.partition(self._server(), *flags)
        yield _lasting(self.random)
        self.site.lab.partition("all")
        self.site.await_all()

    def partition(self):
        return self._partition()

    def partition_mute(self):
        return self._partition("--mute")

    def partition_deaf(self):
        return self._partition("--deaf")

    def depose_unawares(self):
        """A sequencer wakes, cut off from its successor, to questions from clients that have not heard the news."""
        lab, clients = self.site.lab, list(self.site.clients.values())
        unaware, leader = self.random.sample(clients, len(clients) // 2), self._leader()
        self.note["silences"] = "all"
        for client in unaware:
            client.link("--cut-down")
        lab.server(leader, "pause")
        lab.partition(leader)
        yield 2.5
        lab.server(leader, "resume")
        yield 0.2
        for client in unaware:
            client.link("--heal")
        yield 1
        lab.partition("all")
        self.site.await_all()


class MoveFaults(Faults):
    """They run beside the servers' faults, which so strike at every step of a move."""
    target = "servers"

    def _begin(self):
        site, path = self.site, self.random.choice(list(self.site.volumes))
        group = self.random.choice([group for group in range(1, site.groups + 1) if group != site.volumes[path]])
        return path, group, f"exec {BIN}/ahead volume move {site.cluster} {path} --patience 10m --group"

    def move_volume(self):
        path, group, command = self._begin()
        local(f"{command} {group}", timeout=600)
        self.site.volumes[path] = group
        yield 0

    def give_up_move(self):
        """Its command is killed, and the volume is sent back, however far it has got."""
        path, group, command = self._begin()
        job = Job(f"{command} {group}", ".")
        yield self.random.uniform(0.1, 0.6)
        job.kill()
        job.finish(None)
        local(f"{command} {self.site.volumes[path]}", timeout=600)
