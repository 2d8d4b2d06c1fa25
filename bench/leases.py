"""Read leases against guesses, on the firm's load. journal/read-leases.md has the results."""
import urllib.request

from measure import Figure, benchmark
from scale import CLIENTS, PROCESSES, Load, await_free_ports

from harness import Lab
from harness.workspace import FULL_SIZE

SECONDS = 20
BUILDS = 600
TIMES = {"command": "a command that only reads", "own_edit": "an edit in one's own folder", "shared_edit": "an edit in a shared folder"}


def sequencer_seconds(lab):
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{lab.server_config(lab.leader())['metrics']}/metrics")
    return next(float(line.split()[1]) for line in page.read().decode().splitlines() if line.startswith("ahead_sequencer_busy_seconds"))


def server_seconds(lab):
    """Of processor time, without etcd's."""
    stats = [open(f"/proc/{lab.pid(f'server-{number + 1}')}/stat").read().rpartition(")")[2].split() for number in range(lab.servers)]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / 100


@benchmark
def leases(_, options):
    """2,400 engineers who read and edit beside 600 builds, with read leases and without"""
    for design, flags in ("guesses", ["--no-leases"]), ("leases", []):
        await_free_ports()
        with Lab(options.servers) as lab:
            engineers = f"--engineers={CLIENTS * options.size // FULL_SIZE // PROCESSES}"
            load = Load(lab, options, SECONDS + 5, "--every=5s", engineers, *flags, clients=BUILDS)
            load.await_steady()
            before = sequencer_seconds(lab), server_seconds(lab)
            periods = [load.next_period() for _ in range(2)]
            costs = [(after - earlier) / 10 for after, earlier in zip((sequencer_seconds(lab), server_seconds(lab)), before)]
            whole = load.finish()
        yield Figure(f"{design}: commands that asked nobody, once warm",
                     100 * periods[-1]["commands_under_leases"] / periods[-1]["commands"], "%", "", True)
        for key, name in TIMES.items():
            yield Figure(f"{design}: {name}, median", whole[f"{key}_p50_ms"], "ms", "", True)
            yield Figure(f"{design}: {name}, 99%", whole[f"{key}_p99_ms"], "ms", "", True)
        yield Figure(f"{design}: the builds' operations, 99%", whole["direct_p99_ms"], "ms", "", True)
        yield Figure(f"{design}: the sequencer's thread", 100 * costs[0], "% busy", "", True)
        yield Figure(f"{design}: all servers", costs[1], "cores", "", True)
