"""For labs that have a standby site."""
import contextlib
import json
import subprocess
import threading
import tomllib
import urllib.request
from pathlib import Path

from .. import ahead, eventually, local
from ..lab import BIN

# Line i of b/log is written only after line i of a/log, and shown only after both.
WRITER = "for ((i = 1; ; i++)); do [ -e {stop} ] && break; echo $i >>a/log; echo $i >>b/log; echo $i; sleep 0.01; done"


def standby(lab, words, status=0):
    """As in standby(lab, "promote --old-site-is-off")."""
    verb, _, rest = words.partition(" ")
    try:
        return ahead(f"standby {verb} {lab.folder} {rest}", status=status)
    except AssertionError:
        if verb == "promote":
            print(stacks_of(lab.folder), stacks_of(lab.folder / "standby"))
        raise


def running_servers(site):
    """The pids of those in that directory, by name."""
    found = {}
    for path in site.glob("server-*/pid"):
        pid, started = path.read_text().split()
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            if fields[19] == started and fields[0] != "Z":
                found[path.parent.name] = pid
    return found


def stacks_of(site):
    """So that a server which has gone silent shows whether it is dead, stopped or stuck."""
    servers = running_servers(site)
    script = "grep State /proc/{0}/status; timeout 60 gdb -nx -batch -p {0} -ex 'thread apply all bt 12' 2>&1"
    return f"{site} runs {sorted(servers)}\n" + "".join(
        f"== {name}\n{local(script.format(pid), status=None).output}" for name, pid in servers.items())


def on_standby(lab, which, action):
    subprocess.run([BIN / "ahead-lab", "server", lab.folder / "standby", str(which), action], check=True)


def states(lab):
    return [server["state"] for server in json.loads(standby(lab, "status --json", None).output)["servers"]]


def sync(client, status=0, patience="100s"):
    return ahead(f"sync {client.mount} --standby --patience {patience}", status=status)


def metrics_of(address):
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=30) as page:
        return {line.split()[0]: float(line.split()[1]) for line in page.read().decode().splitlines() if line[0] != "#"}


def await_following(client):
    """After a promotion that lacks what it has seen, its daemon runs afresh."""
    eventually(lambda: (client.folder / "log").read_text().partition("starting afresh")[2].count("mounted at"), 100)


def two_volumes(lab):
    lab.volume("create", "a", group=1), lab.volume("create", "b", group=lab.groups)


def lines_of(client, path):
    numbers = [int(word) for word in client.plain(f"cat {path}").output.split()]
    assert numbers == list(range(1, len(numbers) + 1)), f"{path} has a gap or a double"
    return len(numbers)


class Writer:
    """A job that appends to two volumes in turn. `shown` is the last line that it has been told is saved."""

    def __init__(self, client):
        self._stop, self.shown = client.lab.scratch / "stop", 0
        self.job = client.start(WRITER.format(stop=self._stop), "--relay-output")
        self.job.expects_outage = True
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self):
        for line in self.job.process.stdout:
            self.shown = int(line)

    def await_more(self, lines=20):
        goal = self.shown + lines
        eventually(lambda: self.shown >= goal, 100)

    def finish(self, status=0):
        if status == 0:
            self._stop.touch()
        self._reader.join(100)
        assert not self._reader.is_alive(), "the job goes on"
        assert self.job.process.wait(100) == status, self.job.errors


def named_as_lost(lab):
    return {line.split("\t")[0] for line in standby(lab, "lost").output.splitlines() if line.startswith("/")}


def lose_main_site(lab):
    """Returns a new client of the promoted one."""
    lab.site("main", "wipe")
    standby(lab, "promote --old-site-is-off")
    return lab.client("later")


@contextlib.contextmanager
def running(kind, folder):
    """A server or a client, from the folder that a command has made for it."""
    with subprocess.Popen([BIN / "ahead", kind, "--config", folder / f"{kind}.toml"]) as process:
        try:
            yield process
        finally:
            process.terminate()


def mount_copy(lab, copy):
    """A client that `ahead user add` has made, as the guide has it."""
    ahead(f"user add {copy} tester --ids 0:0", lab.scratch)
    settings = lab.scratch / "tester/client.toml"
    servers = tomllib.loads(settings.read_text())["servers"]
    settings.write_text(f"servers = {servers}\ncredentials = 'credentials'\nfolder = 'state'\nmount = 'mnt'\n")
    (lab.scratch / "tester/mnt").mkdir()
    return running("client", lab.scratch / "tester")
