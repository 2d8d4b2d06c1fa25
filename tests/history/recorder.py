"""Runs the load and the faults together, and then looks at all that is left."""
import contextlib
import os
import random
import subprocess
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

from .faults import ClientFaults, ServerFaults, VolumeFaults
from .lanes import TRIALS, play_trials
from .rig import BIN, Failed, Record, Rig, Seat, now, run
from .trees import describe, differences
from .worker import is_sound

LANES = (["order"], ["order", "copied"], ["crowd"], ["crowd"],
         ["sigkill", "order"], ["litmus"], ["litmus", "gateway"], ["litmus", "sqlite"], ["sqlite"], ["sqlite"],
         ["bystander"], ["bystander"], ["bystander"], ["walls", "lists"], ["archive", "piped"], ["handover"], ["quota", "order", "revoke", "order"],
         ["temporary"], ["foretold"], ["overtaken", "ended", "outlived"], ["spool", "restarted", "blackout"])
HARSH_LANES = (["killed"], ["synchronous"], ["mapped"], ["wal", "killed"], ["leased", "kept"], ["bulk"], ["bulk"], ["renamed"], ["watched"],
               ["claimed", "stamped"], ["room"], ["rolled"], ["broken"], ["asleep"])
ALONE = "full"  # It is in no lane, since it would make the others fail.


def lanes_for(trials, harsh):
    """A lane with none of the chosen trials takes those of them that can run side by side.

    Many lanes of `kept` can slow the servers until no lock is granted within its term."""
    lanes = LANES + HARSH_LANES * harsh
    if trials is None:
        return lanes
    if ALONE in trials:
        return [[ALONE]]
    spare = [kind for kind in trials
             if kind not in ("bulk", "walls", "lists", "archive", "quota", "revoke", "overtaken", "ended", "spool", "restarted", "kept",
                             "outlived", "renamed", "watched", "piped", "blackout", "room", "rolled", "broken", "asleep")]
    return [kinds for lane in lanes if (kinds := [kind for kind in lane if kind in trials] or spare)]


def search_disks(rig, known):
    found = subprocess.run(["grep", "-raohsE", "AHT[0-9a-f]{28}", *rig.lab.glob("server-*/data")], env={"LC_ALL": "C", "PATH": os.defpath},
                           capture_output=True, text=True).stdout.split()
    new = {value[3:18] for value in set(found) if is_sound(value)} - known
    known |= new
    rig.record.add("disks", values=sorted(new))


def keep_searching(rig, known):
    while not rig.stopping.wait(20):
        search_disks(rig, known)


def restore_everything(rig):
    """A backup of the whole share, restored into a new cluster, must give the same export."""
    other, backup = rig.top / "other", rig.top / "backups/all"
    rig.ahead("export", rig.mount("fresh"), rig.top / "before", timeout=900)
    saved_at_once, restored_at_once = random.choices([1, 8, 64], k=2)
    rig.ahead("backup", rig.lab, backup, "--parallel", saved_at_once)
    run(BIN / "ahead-lab", "up", other, "--servers=1", f"--owner={os.getpid()}")
    try:
        rig.ahead("restore", other, backup, "--parallel", restored_at_once)
        run(BIN / "ahead-lab", "client", other, "restored", "--rtt=0ms", "--user=0:0")
        rig.ahead("export", other / "restored/mnt", rig.top / "after", timeout=900)
    finally:
        run(BIN / "ahead-lab", "down", other)
    before, after = describe(rig.top / "before"), describe(rig.top / "after")
    rig.record.add("restored", names=len(before), differences=differences(before, after)[:100],
                   parallel=[saved_at_once, restored_at_once])


def close(rig, finished):
    """After one more crash of all servers, a new client reads every trial's things again."""
    rig.act("kill", *rig.ids)
    rig.start(*rig.ids)
    rig.await_health()
    rig.add_client("fresh", "0ms", "off", "--user=0:0")

    def read_again(trial):
        names = [name for name in trial.readable() if trial.things[name]["place"] != "local"]
        if trial.done and trial.done[-1]["actors"][0]["role"] == "final" and not trial.facts.get("removed"):
            rig.record.add("closing", number=trial.number, run=trial.alone([("get", name) for name in names], "final", seat=Seat("fresh", 0)))

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(read_again, finished))
    for client in [trial.facts["revoked"] for trial in finished if trial.facts.get("revoked")][:3]:
        with contextlib.suppress(Failed):
            rig.command("daemon", client, "start")
            run("ls", rig.mount(client) / "root", timeout=30)
            rig.trouble("P92", f"{client} was revoked, and has got in again")
    for promise, step in ("P68", lambda: rig.ahead("fsck", rig.lab)), ("P83", lambda: restore_everything(rig)):
        try:
            step()
        except Failed as failure:
            rig.trouble(promise, str(failure))


def guarded(rig, promise, work, *arguments):
    """A thread whose failure ends the run."""
    def main():
        try:
            work(*arguments)
        except Exception as failure:
            rig.trouble(*((promise, str(failure)) if isinstance(failure, Failed) else ("recorder", traceback.format_exc())))
            rig.stopping.set()
    thread = threading.Thread(target=main, daemon=True)
    thread.start()
    return thread


def record(folder, minutes, seed, trials=None, faults=None, harsh=False, earlier=None):
    """`trials` and `faults` name the only kinds to use."""
    if earlier:  # These need every server upgraded.
        trials = [kind for kind in trials or TRIALS if kind not in ("gateway", "renamed", "room", "rolled", "broken", "asleep", ALONE)]
    dice, rig, finished, on_disks = random.Random(seed), Rig(Record(folder), harsh, earlier), [], set()
    try:
        rig.up(crowded=seed % 2 == 0)
        begin = now()
        threads = [guarded(rig, "P16", play_trials, rig, random.Random(dice.random()), lane, finished) for lane in lanes_for(trials, harsh)]
        for promise, schedule in ("P58", ServerFaults), ("P74", VolumeFaults), ("P47", ClientFaults), ("P47", ClientFaults):
            threads.append(guarded(rig, promise, schedule(rig, random.Random(dice.random()), faults).loop))
        threads.append(guarded(rig, "P3", keep_searching, rig, on_disks))
        rig.stopping.wait(minutes * 60)
        rig.stopping.set()
        seconds = now() - begin
        for thread in threads:
            thread.join()
        search_disks(rig, on_disks)
        guarded(rig, "P58", close, rig, finished).join()
        rig.record.add("end", seed=seed, minutes=seconds / 60)
    finally:
        rig.stopping.set()
        rig.down()
        rig.record.close()
