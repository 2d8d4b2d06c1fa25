"""Trials that cut their own client off, and then harm it. Random faults rarely meet the moment that they need."""
import os
import shutil
import signal
import time

from .rig import CRASHING, CUT_OFF, NEAR, Failed, now, proc_fields
from .runs import HANG, Run, start_together
from .trials import JOBS, SHARE, Temporary, Trial
from .worker import WIDTH, short


class Outage(Trial):
    """The only run is cut off in mid-work, on a client of its own, and harmed. Then a colleague takes `last_steps`."""
    SEAT, CUTS = CUT_OFF, ()

    def meanwhile(self, runs):
        victim = runs[0]
        colleague = Run(self.rig, self.number, self.things, NEAR, "plain", [self.actor(self.last_steps)])
        colleague.ready.wait()
        while not victim.entry["actors"][0]["reports"] and "ended" not in victim.entry:
            time.sleep(0.01)
        time.sleep(self.dice.uniform(0, 0.5))
        self.cut_at = now()
        try:
            self.rig.command("link", self.SEAT.client, self.dice.choice(self.CUTS))
            time.sleep(self.dice.uniform(0.05, 0.5))
            self.harm(victim)
        finally:
            start_together([colleague])
            try:
                self.mend(colleague)
            finally:
                self.done.append(colleague.finish())

    def note(self, kind, fatal=False):
        self.rig.record.add("fault", kind=kind, target=self.SEAT.client, begin=self.cut_at, end=now(), fatal=fatal)

    def kill_job(self, victim):
        victim.entry["killed"] = now()
        victim.process.kill() if self.dice.random() < 0.5 else victim.signal(signal.SIGKILL)

    def heal(self):
        self.rig.command("link", self.SEAT.client, "--heal")

    def start_daemon(self):
        self.rig.insist(lambda _: self.rig.command("daemon", self.SEAT.client, "start"))


class Overtaken(Outage, Temporary):
    """A job hears no verdict on a saved change, and it or its daemon may be killed. An outsider then reads its $TMPDIR."""
    CUTS = ("--cut-down",)

    def plan(self):
        self.last_steps = self.add_job(self.SEAT, 0.05) * 2

    def harm(self, victim):
        fate = self.dice.choice(["lose_verdict", "lose_verdict_and_job", "lose_verdict_and_daemon"])
        if fate.endswith("job"):
            self.kill_job(victim)
        elif fate.endswith("daemon"):
            self.rig.command("daemon", self.SEAT.client, "kill")
            self.heal()
            self.start_daemon()
        self.note(fate, fatal=fate.endswith("daemon"))

    def mend(self, colleague):
        time.sleep(1)  # in which it must wait, or be given the job's writes
        self.heal()


class Ended(Outage):
    """A job that keeps changing a file is cut off and killed. A colleague then saves that file, and the link comes back."""
    CUTS, HABITS = ("--cut", "--cut-up"), ()

    def plan(self):
        cell = self.thing(self.dice.choice(["overwrite", "replace"]), self.dice.choice(SHARE))
        self.add(self.SEAT, self.dice.choice(JOBS), self.actor([("smudge", cell)] * 200, pace=0.02, habits=self.HABITS))
        self.last_steps = [("put", cell)]

    def harm(self, victim):
        self.kill_job(victim)
        victim.process.wait()
        self.note("kill_cut_off_job")

    def mend(self, colleague):
        colleague.finish()
        self.heal()
        time.sleep(0.5)  # for what lay on the link to arrive


class Outlived(Ended):
    """As `ended`, but the writer has outlived its `ahead run`, and is killed alone."""
    HABITS = ("outlive",)

    def meanwhile(self, runs):
        runs[0].process.wait()
        super().meanwhile(runs)

    def harm(self, victim):
        writer = victim.entry["actors"][0]
        victim.entry["killed"] = now()
        victim.kill_actor(writer)
        while (fields := proc_fields(writer.get("pid")))[3:4] == [str(victim.process.pid)] and fields[0] != "Z":
            if now() > victim.entry["killed"] + HANG:
                raise Failed("a killed process has not gone")
            time.sleep(0.01)
        self.note("kill_cut_off_process")


class Spool(Outage):
    """The daemon ends with unsaved writes on its mount. A colleague may save that file before the next one starts."""
    SEAT, CUTS = CRASHING, ("--cut", "--cut-up", "--cut-down", "--heal")

    def plan(self):
        self.overwrites = self.dice.random() < 0.3
        name = self.thing("overwrite" if self.overwrites else "log", self.dice.choice(SHARE))
        self.add(self.SEAT, "plain", self.actor([("smudge" if self.overwrites else "scribble", name)] * 300, pace=0.01))
        self.last_steps = [("put", name)] * (self.overwrites or self.dice.random() < 0.3)

    def harm(self, victim):
        self.rig.command("daemon", self.SEAT.client, self.dice.choice(["kill", "kill", "kill", "stop"]))
        victim.finish()
        self.note("end_daemon_with_unsaved_writes", fatal=True)

    def mend(self, colleague):
        colleague.finish()
        self.heal()
        self.start_daemon()
        state = self.rig.lab / self.SEAT.client / "state"
        deadline = now() + HANG
        while left := list(state.glob("unsaved/*/*")):  # In an outage it mounts first.
            if now() > deadline:
                raise Failed(f"{left} was neither sent nor set aside in {HANG} s")
            time.sleep(0.1)
        appended = "".join(path.read_text() for path in state.glob("set-aside/*.appended"))
        self.facts.update(set_aside=[short(appended[start:start + WIDTH - 1]) for start in range(0, len(appended), WIDTH)],
                          has_colleague=bool(self.last_steps))
        shutil.rmtree(state / "set-aside", ignore_errors=True)


class Restarted(Outage):
    """A job appends to a log while its daemon is replaced. Whatever had become of its last batches, each append is made once."""
    SEAT, CUTS = CRASHING, ("--cut", "--cut-down", "--cut-down", "--heal")

    def plan(self):
        log = self.thing("log", self.dice.choice(SHARE))
        self.add(self.SEAT, "ahead", self.actor([("put", log)] * 100 + [("get", log)], pace=0.02))
        self.last_steps = [("get", log)]

    def harm(self, victim):
        self.rig.command("daemon", self.SEAT.client, self.dice.choice(["kill", "stop"]))

    def mend(self, colleague):
        self.heal()
        self.start_daemon()
        self.note("replace_daemon_under_job")


class Blackout(Spool):
    """As `spool`, but the machine loses power a moment after a `sync`. Its disk keeps any part of what was written since."""

    def harm(self, victim):
        unsaved = self.rig.lab / self.SEAT.client / "state/unsaved"
        self.facts["synced_at"] = now()
        self.rig.command("daemon", self.SEAT.client, "pause")
        synced = {path: path.read_bytes() for path in unsaved.glob("*/*")}
        self.rig.command("daemon", self.SEAT.client, "resume")
        if self.dice.random() < 0.5:
            self.heal()
        time.sleep(self.dice.uniform(0, 0.3))
        self.rig.command("daemon", self.SEAT.client, "kill")
        victim.finish()
        for path in sorted({*synced, *unsaved.glob("*/*")}):
            if path.exists():
                os.truncate(path, self.dice.randint(len(synced.get(path, b"")), path.stat().st_size))
            elif self.dice.random() < 0.5:  # Its removal had not reached the disk.
                path.write_bytes(synced[path])
        for run in list(unsaved.iterdir()):  # Each name starts with the id of its boot.
            run.rename(run.with_name(f"earlier{run.name}"))
        self.note("client_loses_power", fatal=True)
