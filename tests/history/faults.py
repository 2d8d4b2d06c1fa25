"""Harms servers, clients and volumes, on separate schedules. A disk is lost or aged only while its group is whole."""
import contextlib
import os
import re
import shutil
import signal
import threading
import time
from pathlib import Path

from harness import etcd

from .ballast import Ballast
from .machine import drop_unsynced
from .rig import CLIENT_PORT, GROUPS, LOCK_LEASE, ROUND_TRIPS, VIRTUAL, Failed, group_of, now, run


class Schedule:
    """Deals its faults from a shuffled pack, so that a short run meets most of them."""
    PACK = ()
    HARSH = ()  # added to the pack in a harsh run

    def __init__(self, rig, dice, only=None):
        self.rig, self.dice, self.only = rig, dice, only

    def loop(self):
        while pack := [name for name in self.PACK + self.HARSH * self.rig.harsh if self.only is None or name in self.only]:
            for name in self.dice.sample(pack, len(pack)):
                if self.rig.stopping.wait(self.dice.uniform(0.5, 3)):
                    return
                self.strike(name)

    def nap(self, least=0.3, most=4):
        time.sleep(self.dice.uniform(least, most))

    @contextlib.contextmanager
    def noted(self, kind, target, **details):
        begin = now()
        try:
            yield details
        finally:
            self.rig.record.add("fault", kind=kind, target=target, begin=begin, end=now(), **details)


class ServerFaults(Schedule):
    PACK = ("kill_one", "kill_group", "kill_all", "two_outages", "pause_one", "pause_group", "partition", "part_groups",
            "part_groups_slow_log", "part_groups_slow_log", "slow_disk", "kill_etcd", "wipe", "old_disk", "old_device", "rolling_restart",
            "replace", "removal_broken_off", "grow", "broken_refill")
    HARSH = ("failed_read", "corrupt_read", "lose_power") * 3 + ("failed_sync", "nearly_full_disk", "full_disk", "wrong_clock") * 2 + (
        "slow_spare",)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.copy, self.copied = self.rig.top / "old-disk", None

    def strike(self, name):
        self.upgrade()
        if self.copied is None and (self.only is None or {"old_disk", "old_device"} & set(self.only)):
            self.copy_a_disk()
        slot = self.victim()
        with self.noted(name, "servers", slot=slot) as self.details:
            getattr(self, name)(slot)
            self.rig.await_health()

    def upgrade(self):
        """One more server of each group, so that no move waits long for the other group's version."""
        for slots in GROUPS.values():
            if outdated := [slot for slot in slots if slot in self.rig.outdated]:
                slot = self.dice.choice(outdated)
                with self.noted("upgrade", "servers", slot=slot):
                    self.rig.act("stop", slot)
                    self.rig.outdated.remove(slot)
                    self.rig.start(slot)
                    self.rig.await_health()

    def victim(self):
        """More often a sequencer than not."""
        with contextlib.suppress(Failed, ValueError):
            address = self.dice.choice(list(self.rig.volumes().values()))["sequencer"] or ""
            if self.dice.random() < 0.7 and (slot := int(address.split(":")[0].split(".")[-1]) % 100) in self.rig.ids:
                return slot
        return self.dice.choice(list(self.rig.ids))

    def restart(self, *slots):
        self.rig.act("kill", *slots)
        self.nap(0, 2)
        for slot in self.dice.sample(slots, len(slots)):
            self.rig.start(slot)
            self.nap(0, 0.4)

    def pause(self, *slots):
        self.rig.act("pause", *slots)
        self.nap()
        self.rig.act("resume", *slots)

    def kill_one(self, slot):
        self.restart(slot)

    def kill_group(self, slot):
        self.restart(*GROUPS[group_of(slot)])

    def kill_all(self, _):
        self.restart(*self.rig.ids)

    def two_outages(self, _):
        """All servers are down for longer than the jobs' timers, twice in a row."""
        for _ in range(2):
            self.rig.act("kill", *self.rig.ids)
            self.nap(5.5, 7)
            self.rig.start(*self.rig.ids)
            self.rig.await_health()
            self.nap(0, 0.5)

    def pause_one(self, slot):
        self.pause(slot)

    def pause_group(self, slot):
        self.pause(*GROUPS[group_of(slot)])

    def partition(self, slot):
        self.rig.command("partition", slot, *self.dice.choice([[], ["--mute"], ["--deaf"]]))
        self.nap(1, 5)
        self.rig.command("partition", "all")

    def part_groups(self, _):
        self.rig.command("link", "between", self.dice.choice(["--cut", "--cut-up", "--cut-down"]))
        self.nap(1, 5)
        self.rig.command("link", "between", "--heal")

    def etcd_of(self, slot):
        tasks = Path(f"/proc/{self.rig.pid(f'server-{slot}')}/task")
        with contextlib.suppress(OSError):
            return [int(pid) for children in tasks.glob("*/children") for pid in children.read_text().split()]
        return []

    def signal_all(self, pids, number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def part_groups_slow_log(self, slot):
        """A group's appends stall, as on slow disks, just as it loses touch with the other group."""
        members = [pid for other in GROUPS[group_of(slot)] for pid in self.etcd_of(other)]
        self.signal_all(members, signal.SIGSTOP)
        self.rig.command("link", "between", "--cut")
        self.nap(1.2, 3)
        self.signal_all(members, signal.SIGCONT)
        self.nap(0, 1)
        self.rig.command("link", "between", "--heal")

    def slow_disk(self, slot):
        slots = self.dice.choice([[slot], GROUPS[group_of(slot)]])
        for each in slots:
            self.rig.slow_file(each).write_text(str(self.dice.choice([100, 800, 10000])))
        self.nap(2, 5)
        for each in slots:
            self.rig.slow_file(each).unlink()

    def slow_spare(self, slot):
        """One server's disk stays slow until `cluster status` no longer counts it as a spare."""
        self.rig.slow_file(slot).write_text("800")
        deadline = now() + 60
        while "0 more may fail" not in (status := self.rig.status()):
            if now() > deadline:
                self.rig.trouble("P413", f"each sync of server {self.rig.ids[slot]} has taken 800 ms for a minute:\n{status}")
                break
            time.sleep(0.3)
        self.rig.slow_file(slot).unlink()

    def fail_disk(self, slot, fault, one_in=1, cold=False):
        """The server may stop, and is then started again. One that starts `cold` has nothing cached, and reads much."""
        machine = self.rig.machines[slot]
        if cold:
            self.restart(slot)
            self.nap(0, 1.5)
        with machine.failing(fault, one_in):
            self.nap(3, 6)
        time.sleep(1)
        self.details.update(hits=machine.hits, stopped=not self.rig.pid(f"server-{slot}"))
        self.rig.await_health(may_end=slot)

    def failed_read(self, slot):
        self.fail_disk(slot, "failed_read", self.dice.choice([2, 10, 50]), cold=self.dice.random() < 0.5)

    def corrupt_read(self, slot):
        self.fail_disk(slot, "corrupt_read", self.dice.choice([2, 10, 50]), cold=self.dice.random() < 0.5)

    def failed_sync(self, slot):
        self.fail_disk(slot, "failed_sync", self.dice.choice([1, 20]))

    def nearly_full_disk(self, slot):
        self.fail_disk(slot, "nearly_full")

    def full_disk(self, slot):
        self.fail_disk(slot, "full")

    def lose_power(self, slot):
        self.cut_power(self.dice.choice([[slot], GROUPS[group_of(slot)], list(self.rig.ids)]))

    def cut_power(self, slots):
        """The disks stall first, or there would seldom be anything unsynced."""
        for each in slots:
            self.rig.slow_file(each).write_text("10000")
        self.nap(0, 1)
        self.rig.act("kill", *slots)
        for each in slots:
            self.rig.slow_file(each).unlink()
        self.details.update(down=slots, dropped=sum(drop_unsynced(self.rig.folder(each) / "data") for each in slots))
        self.rig.start(*slots)

    def wrong_clock(self, slot):
        """Its time of day jumps, and later jumps back; by less than the trials' snapshots are kept."""
        self.details["seconds"] = self.dice.choice([-60, -2, 2, 60])
        self.rig.machines[slot].time_of_day_ahead = self.details["seconds"] * 10**9
        self.nap(3, 8)
        self.rig.machines[slot].time_of_day_ahead = 0

    def kill_etcd(self, slot):
        self.signal_all(self.etcd_of(slot), signal.SIGKILL)
        self.nap(0.5, 1)

    @contextlib.contextmanager
    def down_for_a_new_disk(self, slot):
        """Now and then the whole group goes down with it."""
        slots = self.dice.choice([[slot], [slot], GROUPS[group_of(slot)]])
        self.details.update(slot=slot, down=slots)
        self.rig.act("kill", *slots)
        yield self.rig.folder(slot) / "data"
        self.rig.start(*slots)
        self.await_return(slot)

    def wipe(self, slot):
        with self.down_for_a_new_disk(slot) as data:
            shutil.rmtree(data)
            data.mkdir()

    def broken_refill(self, slot):
        """A wiped server, or one from which it copies, fails again and again while it fills. Once it votes, its own disk must have all."""
        others = [each for each in GROUPS[group_of(slot)] if each != slot]
        with Ballast(self.rig, group_of(slot), self.dice) as ballast:
            self.rig.act("kill", slot)
            shutil.rmtree(data := self.rig.folder(slot) / "data")
            data.mkdir()
            self.rig.slow_file(slot).write_text("250")  # or it would be done before anything could fail
            self.rig.start(slot)
            self.details["blows"] = []
            for _ in range(self.dice.randint(1, 3)):
                ballast.await_another_pack(slot)
                blows = [(self.restart, [slot]), (self.restart, [self.dice.choice(others)]), (self.restart, [slot, *others]),
                         (self.pause, [self.dice.choice(others)]), (self.partition, [slot])]
                blow, victims = self.dice.choice(blows + [(self.cut_power, [[slot]])] * 3 * self.rig.harsh)
                self.details["blows"].append([blow.__name__, victims])
                blow(*victims)
                self.rig.slow_file(slot).write_text("250")
            self.rig.slow_file(slot).unlink()
            ballast.check_once_it_votes(slot, others)
            self.await_return(slot)

    def await_return(self, slot):
        """If it stays out, that is a finding. It is then told who the members are, so that the run can go on."""
        try:
            self.rig.await_health(60)
        except Failed as failure:
            self.rig.trouble("P11 P56", str(failure))
            members = re.compile(r"(?<!_)servers = \[[^]]*]")
            newest, own = (self.rig.folder(each) / "server.toml" for each in (max(GROUPS[group_of(slot)], key=self.rig.ids.get), slot))
            own.write_text(members.sub(members.search(newest.read_text()).group(), own.read_text()))
            self.restart(slot)

    def copy_a_disk(self):
        slot = self.victim()
        with self.noted("pause_one", "servers", slot=slot):
            self.rig.act("pause", slot)
            shutil.rmtree(self.copy, ignore_errors=True)
            run("cp", "-a", self.rig.folder(slot) / "data", self.copy)
            self.rig.act("resume", slot)
            self.rig.await_health()
        self.copied = slot

    def old_disk(self, _):
        with self.down_for_a_new_disk(self.copied) as data:
            shutil.rmtree(data)
            self.copy.rename(data)
        self.copied = None

    def old_device(self, _):
        """As if the whole device had been rolled back: `memory`, the file that would notice a copy, keeps its inode."""
        with self.down_for_a_new_disk(self.copied) as data:
            for old in self.copy.glob("**/memory"):
                if (present := data / old.relative_to(self.copy)).exists():
                    present.write_bytes(old.read_bytes())
                    present.rename(old)
            shutil.rmtree(data)
            self.copy.rename(data)
        self.copied = None

    def rolling_restart(self, slot):
        for each in GROUPS[group_of(slot)]:
            try:
                self.rig.act("stop", each)
            except Failed as failure:
                self.rig.trouble("P60", str(failure))
            self.rig.start(each)
            self.rig.await_health()

    def add(self, host, group):
        said = self.rig.insist(lambda _: self.rig.ahead("cluster", "add", self.rig.lab, f"{self.rig.network}.{host}:{CLIENT_PORT}",
                                                        "--group", group))
        number = int(re.search(r"server-(\d+)", said)[1])
        config = self.rig.lab / f"server-{number}/server.toml"
        config.write_text("\n".join([*self.rig.settings, config.read_text()]))
        return number

    def remove(self, number):
        def attempt(tries):
            if not tries or re.search(rf"^{number} +127\S+ +\S+ +[a-z]", self.rig.status(), re.M):
                self.rig.ahead("cluster", "remove", self.rig.lab, number)
        self.rig.insist(attempt, tries=15)

    def replace(self, slot):
        """The new server takes the old one's address, so that the clients' links lead to it."""
        self.remove(self.rig.ids[slot])
        self.nap(0.5, 2)
        self.rig.act("kill", slot)
        shutil.rmtree(self.rig.folder(slot) / "data")
        self.rig.ids[slot] = self.add(slot, group_of(slot))
        self.rig.outdated.discard(slot)
        self.rig.start(slot)
        if self.copied == slot:
            self.copied = None

    def removal_broken_off(self, slot):
        """Whoever removes a server dies once its etcd member is gone. The server must finish that, and is then replaced."""
        other = self.dice.choice([each for each in GROUPS[group_of(slot)] if each != slot])
        etcd.remove_member(etcd.member_id(*self.etcd_of(slot)), *self.etcd_of(other))
        deadline = now() + 60
        while self.rig.pid(f"server-{slot}") and now() < deadline:
            time.sleep(0.3)
        if "has been removed from the cluster" not in (log := (self.rig.folder(slot) / "log").read_text(errors="replace")):
            self.rig.trouble("P255", f"server {self.rig.ids[slot]} did not finish its removal: {log[-500:]}")
        self.replace(slot)

    def grow(self, slot):
        """A fourth server joins, votes, and is removed again."""
        number = self.add(50, group_of(slot))
        process = self.rig.spawn(self.rig.lab / f"server-{number}", group_of(slot))
        deadline = now() + 150
        while not re.search(rf"^{number} +127\S+ +\S+ +(follower|sequencer)$", status := self.rig.status(), re.M):
            if now() > deadline:
                raise Failed(f"server {number} was added, and never came to vote:\n{status}")
            time.sleep(0.3)
        self.remove(number)
        self.nap(0.5, 1)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        shutil.rmtree(self.rig.lab / f"server-{number}/data", ignore_errors=True)


class VolumeFaults(Schedule):
    """Volumes `one` and `two` stay where they are, so that some jobs are sure to span the groups."""
    PACK = ("move", "move", "move", "move_given_up")

    def strike(self, name):
        rig, path = self.rig, self.dice.choice([path for path in self.rig.paths if path not in ("one", "two")])
        try:
            home = rig.insist(lambda _: rig.volumes())[path]["group"]
            words = ["volume", "move", rig.lab, path, "--group"]
            with self.noted(name, "volumes", path=path):
                if name == "move_given_up":
                    rig.interrupt(self.dice.uniform(0.05, 1), *words, 3 - home)
                rig.insist(lambda _: rig.ahead(*words, home if name == "move_given_up" else 3 - home, timeout=100), tries=3)
        except Failed as failure:
            rig.trouble("P74", str(failure))


class ClientFaults(Schedule):
    PACK = ("cut", "cut", "cut_up", "cut_down", "slow_link", "pause_daemon", "delete_cache") * 2 + (
        "long_cut", "long_pause", "kill_daemon", "stop_daemon", "old_cache")
    HARSH = ("stopped_clock",)
    _busy = {client: threading.Lock() for client in ROUND_TRIPS}

    def strike(self, name):
        client = self.dice.choice(list(ROUND_TRIPS))
        if name == "stopped_clock":  # the others are configured as machines whose clocks keep running
            client = VIRTUAL
        with self._busy[client]:
            if not self.rig.pid(client):
                self.rig.trouble("P36", f"the daemon of {client} ended by itself")
                name = "kill_daemon"
            with self.noted(name, client, fatal=name in ("kill_daemon", "stop_daemon", "old_cache")):
                getattr(self, name)(client)

    def cut(self, client, how="--cut", seconds=()):
        self.rig.command("link", client, how)
        self.nap(*seconds)
        self.rig.command("link", client, "--heal")

    def long_cut(self, client):
        """Long enough to lose its locks."""
        self.cut(client, self.dice.choice(["--cut", "--cut-up"]), (LOCK_LEASE, LOCK_LEASE + 3))

    def cut_up(self, client):
        self.cut(client, "--cut-up")

    def cut_down(self, client):
        self.cut(client, "--cut-down")

    def slow_link(self, client):
        self.rig.command("link", client, "--rtt=600ms")
        self.nap()
        self.rig.command("link", client, f"--rtt={ROUND_TRIPS[client]}")

    def pause_daemon(self, client, seconds=()):
        self.rig.command("daemon", client, "pause")
        self.nap(*seconds)
        self.rig.command("daemon", client, "resume")

    def long_pause(self, client):
        self.pause_daemon(client, (LOCK_LEASE, LOCK_LEASE + 3))

    def stopped_clock(self, client):
        """As when a virtual machine is paused: the clock of its leases goes on from where it stood, and its link is back a little later."""
        machine = self.rig.machines[client]
        self.rig.command("daemon", client, "pause")
        self.rig.command("link", client, "--cut")
        stopped = now()
        self.nap(1.5, 3)
        machine.boot_time_behind = int((now() - stopped) * 1e9)
        self.rig.command("daemon", client, "resume")
        time.sleep(0.5)
        machine.boot_time_behind = 0
        self.rig.command("link", client, "--heal")

    def delete_cache(self, client):
        state = self.rig.lab / client / "state"
        for cache in state / "cache", *state.glob("users/*/cache"):
            shutil.rmtree(cache, ignore_errors=True)

    @contextlib.contextmanager
    def daemon_down(self, client, how):
        self.rig.unmounted.add(client)
        try:
            self.rig.command("daemon", client, how)
        except Failed as failure:
            self.rig.trouble("P47", str(failure))
        yield
        self.rig.insist(lambda _: self.rig.command("daemon", client, "start"))
        self.rig.unmounted.discard(client)

    def kill_daemon(self, client):
        with self.daemon_down(client, "kill"):
            pass

    def stop_daemon(self, client):
        with self.daemon_down(client, "stop"):
            pass

    def old_cache(self, client):
        """Swaps the cache with the one that was put aside the last time."""
        present, old, spare = (self.rig.lab / client / name for name in ("state/cache", "old-cache", "spare-cache"))
        with self.daemon_down(client, "stop"):
            for source, target in (present, spare), (old, present), (spare, old):
                if source.exists():
                    source.rename(target)
