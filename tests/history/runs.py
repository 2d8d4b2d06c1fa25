"""Starts the worker on a client, and writes down what it prints, and when."""
import contextlib
import itertools
import json
import os
import select
import signal
import subprocess
import tempfile
import threading
import tty
from pathlib import Path

from .rig import EVERYBODY, Failed, now, proc_fields

HANG = 120  # seconds without a line
LAUNCHERS = {"plain": None, "ahead": [], "chaos": ["--chaos", "10"], "capped": ["--max-undo", "32MiB"],
             "relayed": ["--relay-output", "--chaos", "5"], "shell": ["--chaos", "5"]}
_numbers = itertools.count()


class Run:
    """One job, or one program on the plain mount. `entry` is what goes into the record."""

    def __init__(self, rig, trial, things, seat, mode, actors, prepare=()):
        if mode == "relayed" and seat.client in rig.outdated:  # That release may not relay.
            mode = "chaos"
        self.rig, self.ready, self._files = rig, threading.Event(), rig.top / f"plans/{next(_numbers)}"
        self.actors = {actor["number"]: actor | {"reports": []} for actor in actors}
        self.entry = {"client": seat.client, "uid": seat.uid, "mode": mode, "actors": list(self.actors.values()), "strays": [], "started": now()}
        self.entry["outdated"] = seat.client in rig.outdated
        self._files.mkdir()
        self._files.chmod(0o777)
        (self._files / "plan").write_text(json.dumps({"trial": trial, "things": things, "actors": actors, "prepare": prepare}))
        words = ["env", "-C", rig.mount(seat.client)]
        if seat.shared:
            # The kernel of a shared host goes by a login's groups too. This one has all that the servers may grant.
            groups = {EVERYBODY} | {thing["group"] for thing in things.values() if thing["kind"] == "gate"}
            words = ["setpriv", f"--reuid={seat.uid}", f"--regid={seat.uid}", f"--groups={','.join(map(str, groups))}", *words]
        if any("inherit" in actor["habits"] for actor in actors):
            lock = next(thing["path"] for thing in things.values() if thing["kind"] == "lock")
            words += ["sh", "-c", 'exec "$@" 9<>"$0"', lock]
        if mode != "plain":
            words += [rig.programs(seat.client, rig.top / "bin") / "ahead", "shell" if mode == "shell" else "run", "--explain",
                      "--stats", self._files / "stats", *LAUNCHERS[mode], "--"]
        self._errors, self._input_lock = tempfile.TemporaryFile(), threading.Lock()
        screen, streams = os.openpty() if mode == "shell" else (None, subprocess.PIPE)
        if screen:
            tty.setraw(streams)
        self.process = subprocess.Popen([*words, "/usr/bin/python3", "-BIS", rig.top / "bin/worker.py", self._files / "plan"],
                                        env={"PATH": "/usr/bin:/bin", "HOME": "/nonexistent", "TMPDIR": "/tmp"}, cwd="/", bufsize=0,
                                        stdin=streams, stdout=streams, stderr=self._errors, start_new_session=True)
        if screen:
            os.close(streams)
            self.process.stdin, self.process.stdout = open(os.dup(screen), "wb", 0), open(screen, "rb", 0)
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def go(self, start):
        with self._input_lock, contextlib.suppress(BrokenPipeError, ValueError):  # It may have died.
            self.process.stdin.write(str(start).encode())

    def finish(self):
        self._reader.join()
        return self.entry

    def signal(self, number):
        if self.process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def kill_actor(self, actor):
        """From outside the job, by the pid that it printed."""
        if "pid" in actor and proc_fields(actor["pid"])[3:4] == [str(self.process.pid)]:
            actor["killed"] = now()
            with contextlib.suppress(ProcessLookupError):
                os.kill(actor["pid"], signal.SIGKILL)

    def _read(self):
        pending, poller = b"", select.poll()
        poller.register(self.process.stdout, select.POLLIN)
        while True:
            if not poller.poll(HANG * 1000):
                if "start" not in self.entry and self.ready.is_set():
                    continue  # It waits for another run of its trial.
                self._give_up()
                break
            data = b""
            with contextlib.suppress(OSError):  # A terminal ends with EIO.
                data, arrived = os.read(self.process.stdout.fileno(), 1 << 16), now()
            if not data:
                break
            *lines, pending = (pending + data).split(b"\n")
            for line in lines:
                self._hear(line, arrived)
        self._end()

    def _hear(self, line, arrived):
        try:
            message = json.loads(line)
        except ValueError:
            return self.entry["strays"].append(line.decode(errors="replace")[:200])
        if "ready" in message:
            self.entry["prepared"] = True
            return self.ready.set()
        actor = self.actors[message.pop("actor")]
        if "step" not in message:
            if message.keys() & actor.keys():
                self.entry["strays"].append(line.decode())
            return actor.update(message)
        if self.entry["mode"] != "plain":
            message["end"] = arrived  # A job's own clock says only when it guessed.
        actor["reports"].append(message)
        if actor["role"] == "bystander" and (message["step"] == len(actor["steps"]) - 1 or "error" in message):
            try:
                actor["first_process"] = Path(f"/proc/{actor['pid']}/comm").read_text().strip()
            except OSError:
                actor["first_process"] = "gone"
            self.process.stdin.close()

    def _give_up(self):
        try:
            status = self.rig.ahead("status", self.rig.mount(self.entry["client"]), timeout=20)
        except Failed as failure:
            status = str(failure)
        listing = subprocess.run(["ps", "-o", "pid,stat,wchan:24,time,comm", "-s", str(self.process.pid)], capture_output=True, text=True)
        self.entry["hung"] = f"{status}\n{listing.stdout}"
        self.signal(signal.SIGKILL)

    def _end(self):
        try:
            self.process.wait(HANG)
        except subprocess.TimeoutExpired:
            self._give_up()
        self.ready.set()
        self._errors.seek(0)
        errors = self._errors.read().decode(errors="replace")
        self.entry.update(ended=now(), status=self.process.poll(), errors=errors if len(errors) < 6000 else errors[:3000] + errors[-3000:])
        with contextlib.suppress(OSError, ValueError):
            self.entry["stats"] = json.loads((self._files / "stats").read_text())
        with self._input_lock:  # go() may be writing
            for file in self._errors, self.process.stdout, self.process.stdin:
                file.close()
        for path in self._files.iterdir():
            path.unlink()
        self._files.rmdir()


def start_together(runs):
    for each in runs:
        each.ready.wait()
    start = now() + 0.2
    for each in runs:
        each.entry["start"] = start
        each.go(start)
