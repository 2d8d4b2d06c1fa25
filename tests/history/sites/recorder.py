"""Harms both sites, the link between them and the clients, and promotes each site in turn, while the load runs."""
import json
import os
import random
import shutil
import subprocess
import threading
import time

from harness import Lab, ahead, eventually
from harness.lab import BIN
from harness.rigs.standby import mount_copy, running_servers, stacks_of, standby

from ..recorder import guarded
from ..rig import DEFECT, Failed, Record, now
from .load import LANES, LOGS, ROUND_TRIPS, SNAPSHOTS, Load, read_notes
from .worker import WIDTH

SHAPES = (6, 2), (2, 2), (3, 1)  # servers of each site, and groups
FAULTS = ("main_server", "standby_server", "standby_disk", "whole_standby", "link", "daemon", "client_link", "move", "snapshot",
          "drill")
SCRATCH = {"names": [], "mode": 0o751, "owner": [4201, 4300], "quota": 8 << 20}  # as each promotion must leave that volume
PROMOTIONS = "change", "broken_change", "kill", "wipe", "pause", "cut_and_kill", "lame_standby", "broken_rescue"


class Sites:
    def __init__(self, lab, record, stopping, dice, has_scratch):
        self.lab, self.record, self.stopping, self.dice = lab, record, stopping, dice
        self.site, self.snapshots, self.group_size = 0, 0, lab.servers // lab.groups
        lab.volume("create", "a", group=1), lab.volume("create", "b", group=lab.groups)
        self.snapshot()
        self.load, self.has_scratch = Load(self), has_scratch
        if has_scratch:
            lab.volume("create", "scratch", group=lab.groups)
            root = self.load.near.mount / "scratch"
            os.chown(root, *SCRATCH["owner"]), root.chmod(SCRATCH["mode"]), (root / "junk").touch()
            self.insist(f"quota set {lab.folder} scratch {SCRATCH['quota']}")
            self.insist(f"standby exclude {lab.folder} scratch")

    main = property(lambda self: ("main", "standby")[self.site % 2])
    standby = property(lambda self: ("standby", "main")[self.site % 2])

    def trouble(self, promise, text):
        self.record.add("trouble", promise=promise, text=text)

    def folder_of(self, site):
        return self.lab.folder / "standby" if site == "standby" else self.lab.folder

    def act(self, site, server, action):
        self.lab.command("site", site, action, f"--servers={server}")

    def linger(self, most=1.5):
        time.sleep(self.dice.random() * most)

    def insist(self, command):
        """An administrator's command may fail while servers do, and can then be run again."""
        for _ in range(3):
            if (done := ahead(command, status=None)).status == 0:
                return done.output
            self.record.add("retry", text=f"{command}: {done.errors}")
        raise Failed(f"{command}: {done.errors}")

    def harm(self, kind):
        """Returns what mends it."""
        server, client = self.dice.randint(1, self.lab.servers), self.dice.choice(list(ROUND_TRIPS))
        action, cure = self.dice.choice([("kill", "start"), ("pause", "resume")])
        begin = now()
        if kind in ("main_server", "standby_server", "standby_disk", "whole_standby"):
            site, which = self.main if kind == "main_server" else self.standby, "all" if kind == "whole_standby" else server
            action, cure = ("wipe", "start") if kind == "standby_disk" and self.group_size > 1 else (action, cure)
            self.act(site, which, action)
            mend = lambda: self.act(site, which, cure)  # noqa: E731
        elif kind == "link":
            self.lab.site("main", "cut")
            mend = lambda: self.lab.site("main", "heal")  # noqa: E731
        elif kind == "daemon":
            self.load.clients[client].daemon("kill")
            mend = lambda: self.load.clients[client].daemon("start")  # noqa: E731
        elif kind == "client_link":
            self.load.clients[client].link("--cut")
            mend = lambda: self.load.clients[client].link("--heal")  # noqa: E731
        else:
            return getattr(self, kind)
        if kind in ("standby_server", "standby_disk", "whole_standby", "link"):
            self.load.await_progress(f"during the fault {kind}")
        return lambda: (mend(), self.record.add("fault", kind=kind, client=client, begin=begin))

    def move(self):
        if self.lab.groups > 1:
            self.insist(f"volume move {self.lab.folder} a --group {3 - self.lab.volumes()['/a']['group']}")

    def snapshot(self):
        self.snapshots += 1
        name, begin = f"snapshot-{self.snapshots}", now()
        self.insist(f"snapshot create {self.lab.folder} a {name}")
        self.record.add("snapshot", begin=begin, wrote=name, path=f"{SNAPSHOTS}/{name}")

    def drill(self) -> None:
        """A tester reads all of the copy, and then writes to each of its logs."""
        self.await_standby()
        begin, copy, mount = now(), self.lab.scratch / "copy", self.lab.scratch / "tester/mnt"
        standby(self.lab, f"drill {copy} --port 17460")
        with mount_copy(self.lab, copy):
            eventually(lambda: (mount / LOGS[0]).exists())
            self.record.add("drill", begin=begin, notes=read_notes(mount))
            for path in LOGS:
                with open(mount / path, "a") as log:
                    print("drill - -".ljust(WIDTH - 1), file=log)
            self.insist(f"fsck {copy}")
        self.insist(f"standby drill {self.lab.folder} --stop")
        shutil.rmtree(copy), shutil.rmtree(mount.parent)

    def look_at_scratch(self) -> None:
        """It leaves junk there for the next promotion."""
        client = self.lab.client(f"scratcher-{self.site}")
        root, disk = (client.mount / "scratch").stat(), os.statvfs(client.mount / "scratch")
        found = {"names": os.listdir(client.mount / "scratch"), "mode": root.st_mode & 0o7777,
                 "owner": [root.st_uid, root.st_gid], "quota": disk.f_blocks * disk.f_frsize}
        if found != SCRATCH:
            self.trouble("P348", f"at site {self.site} the scratch volume is {found}, and not {SCRATCH}")
        client.plain("touch scratch/junk"), client.daemon("stop")

    def await_standby(self):
        """Until it has a cut that was taken after this call, and each of its servers follows."""
        def follows():
            status = json.loads(standby(self.lab, "status --json", None).output)
            if status["site"] != self.site or any(server["state"] == "promoted" for server in status["servers"]):
                raise Failed(f"the standby has promoted itself: {status}")
            return (status["lag_seconds"] or 1e9) < now() - begin - 2 and all(server["state"] == "following"
                                                                              for server in status["servers"])
        begin = now()
        while not follows():
            if now() > begin + 120:
                raise Failed(f"the standby has not caught up:\n{standby(self.lab, 'status', None).output}")
            time.sleep(0.2)

    def promote(self, kind):
        is_rescue, entry = "change" not in kind, {"kind": kind, "site": self.site + 1, "harmed": now()}
        cures = [self.harm(self.dice.choice(["daemon", "client_link"]))] if self.dice.random() < 0.4 else []
        lame = self.dice.randint(1, self.lab.servers)
        if kind == "cut_and_kill":
            self.lab.site("main", "cut")
        if kind == "lame_standby":
            self.act(self.standby, lame, "kill")
        self.linger()
        if is_rescue:
            self.lab.site(self.main, kind if kind in ("wipe", "pause") else "kill")
            self.lab.site("main", "heal"), self.act(self.standby, lame, "start")
        command, entry["begin"] = f"standby promote {self.lab.folder}" + " --old-site-is-off" * is_rescue, now()
        if "broken" in kind:
            broken = subprocess.Popen([BIN / "ahead", *command.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            self.linger(2)
            broken.kill(), broken.wait()
            self.act(self.standby, self.dice.choice(["all", lame]), "kill")
            self.act(self.standby, "all", "start")
        done = ahead(command, status=None)
        if done.status != 0:
            raise Failed(f"{kind}: {command}: {done.errors}")
        old, self.site, entry["end"] = self.main, self.site + 1, now()
        if is_rescue and kind != "wipe" and self.dice.random() < 0.7:
            entry["old_site_is_back"] = now()
            self.lab.site(old, "resume" if kind == "pause" else "start")
        for cure in cures:
            cure()
        self.load.await_progress(f"after the promotion {kind}")
        if not is_rescue or "old_site_is_back" in entry:
            self.await_end_of(old)
        eventually(lambda: not any(self.lab.folder.glob("*/state/losses")))  # Each client has then said what it has lost.
        self.record.add("promotion", **entry, said=done.output, lost=standby(self.lab, "lost").output, time_of_day=time.time())
        self.load.take_image(f"observer-{self.site}")
        if self.has_scratch:
            self.look_at_scratch()

    def await_end_of(self, site):
        end = now() + 60
        while running := running_servers(self.folder_of(site)):
            if now() > end:
                return self.trouble("P345", f"{sorted(running)} of the old site still run, a minute after the promotion")
            time.sleep(0.05)

    def play(self, end, promotions):
        try:
            while now() < end and not self.stopping.is_set():
                for kind in self.dice.choices(FAULTS, k=self.dice.randint(0, 3)):
                    mend = self.harm(kind)
                    self.linger(), mend()
                self.await_standby()
                self.load.await_progress("after the faults")
                self.promote(self.dice.choice(promotions))
                self.lab.site(self.standby, "follow")
        except (Failed, AssertionError):
            (self.record.folder / "stacks").write_text(stacks_of(self.lab.folder) + stacks_of(self.lab.folder / "standby"))
            raise


def record(folder, minutes, seed, promotions):
    dice, (servers, groups), stopping = random.Random(seed), SHAPES[seed % len(SHAPES)], threading.Event()
    notes = Record(folder)
    notes.add("sites", servers=servers, groups=groups)
    with Lab(servers, groups=groups, standby_rtt="30ms", settings=["sweep_every = '20s'"]) as lab:
        sites, begin = Sites(lab, notes, stopping, dice, has_scratch=seed % 2 == 0), now()
        try:
            threads = [guarded(sites, "P16", sites.load.keep_playing, random.Random(dice.random()), *lane) for lane in LANES]
            threads.append(guarded(sites, "P343", sites.load.keep_syncing, random.Random(dice.random())))
            guarded(sites, "P341 P342", sites.play, begin + minutes * 60, promotions or PROMOTIONS).join()
            has_failed = stopping.is_set()
            stopping.set()
            for thread in threads:
                thread.join()
            if not has_failed:
                sites.load.take_image("last-observer")
                guarded(sites, "P68", sites.insist, f"fsck {lab.folder}").join()
            notes.add("end", seed=seed, minutes=(now() - begin) / 60)
        finally:
            stopping.set()
            for part, text in lab.logs().items():
                (notes.folder / f"{part.replace('/', '-')}.log").write_text(text)
                if found := DEFECT.search(text):
                    sites.trouble("P36", f"{part} logged: {found.group()}")
            notes.close()
