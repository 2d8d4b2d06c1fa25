"""The whole firm at once, from `ahead-lab load`, which checks every answer. --size scales the load."""
import json
import socket
import ssl
import subprocess
import time
from pathlib import Path

from builds import workspace
from measure import PATIENCE, RTT, Figure, Times, benchmark, milliseconds

from harness import BIN, Lab
from harness.office import OfficeCache
from harness.workspace import DIGEST, FULL_SIZE

CLIENTS, RATE = 2400, 200_000
PROCESSES = 3
LINKS_PER_PROCESS = 1500  # beyond the usual load: a client takes descriptors for each server


class Load:
    def __init__(self, lab, options, seconds, *flags, times=1, clients=CLIENTS, first=()):
        """`first` are flags for only one of the processes."""
        links = clients * lab.servers
        processes = PROCESSES if links <= CLIENTS * 3 else links // LINKS_PER_PROCESS
        share = options.size / FULL_SIZE / processes
        self.rate = int(RATE * share * times) * processes
        command = [BIN / "ahead-lab", "load", lab.folder, f"--time={seconds}s", f"--rtt={milliseconds(RTT)}", *flags,
                   f"--clients={int(clients * share)}", f"--rate={self.rate // processes}", f"--files={int(60_000 * share)}",
                   f"--offices={max(9 // processes, 1)}", "--threads=3"]
        self._log = lab.scratch / "load.log"
        with self._log.open("w") as log:
            self._processes = [subprocess.Popen([*command, *(first if number == 0 else ())], stdout=subprocess.PIPE, stderr=log)
                               for number in range(processes)]

    def await_steady(self):
        for process in self._processes:
            process.stdout.readline()

    def next_period(self):
        """The first process's next line of figures."""
        return json.loads(self._processes[0].stdout.readline())

    def finish(self):
        """Rates are summed; for all else, the worst process counts."""
        outputs = [process.communicate()[0] for process in self._processes]
        assert not any(process.returncode for process in self._processes), self._log.read_text()[-500:]
        wholes = [json.loads(output.splitlines()[-1]) for output in outputs]
        return {key: (sum if key == "confirmed_per_s" else max)(whole[key] for whole in wholes) for key in wholes[0]}

    def rows(self, name):
        whole = self.finish()
        rate, direct, every = whole["confirmed_per_s"], whole["direct_p99_ms"], whole["all_p99_ms"]
        yield Figure(f"{name}: confirmed", rate / 1000, "thousand/s", f"{self.rate / 1000:.0f}", rate >= 0.98 * self.rate)
        yield Figure(f"{name}: 99% of those not behind a wrong guess", direct, "ms", "110", direct <= 110)
        yield Figure(f"{name}: 99% of all", every, "ms", "180", every <= 180)
        yield Figure(f"{name}: 99% of fetches", whole["fetch_p99_ms"], "ms", "", True)


def await_free_ports():
    """A crowd's closed connections keep their ports for a minute, and the next crowd would find none."""
    while int(Path("/proc/net/sockstat").read_text().split(" tw ")[1].split()[0]) > 60_000:
        time.sleep(1)


def peak_memory(lab):
    """The sequencer's, in MiB."""
    status = Path(f"/proc/{lab.pid(f'server-{lab.leader()}')}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) / 1024


def deaf_client(address, credentials):
    """Asks for the whole share until the server stops listening, and reads nothing. Returns its connection."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(f"{credentials}/cert.pem", f"{credentials}/key.pem")
    connection = context.wrap_socket(socket.create_connection(address.rsplit(":", 1), timeout=3))
    request = b"\5\1\3\1\1\xff\x7f\xff\xff\xff\x7f\0\1"  # a FetchTree of the root, in the bulk lane
    try:
        while True:
            connection.sendall((bytes([len(request), 0, 2]) + request) * 1000)
    except TimeoutError:
        return connection


@benchmark
def firm(lab, options):
    """2,400 clients and 200,000 operations a second: plain, in one folder, and beside a long write"""
    yield from Load(lab, options, 30).rows("The firm")
    yield from Load(lab, options, 30, "--one-folder").rows("In one folder")
    yield from Load(lab, options, 30, first=["--stream=3GB"]).rows("Beside a long write")


@benchmark
def curves(lab, options):
    """Latency against throughput, clients and servers, drawn in scale.png"""
    from plot_scale import USUAL, plot_scale
    changes = [{"offered": offered} for offered in (100_000, RATE, 400_000, 600_000, 800_000, 1_200_000, 2_000_000)]
    changes += [{"clients": 400}, {"servers": 6}, {"servers": 9}, {"clients": 10_000}]
    runs = []
    for run in (USUAL | change for change in changes):
        await_free_ports()
        with Lab(run["servers"]) as fresh:
            seconds = 20 if run["offered"] <= RATE else 8  # a backlog must drain too
            whole = Load(fresh, options, seconds, times=run["offered"] / RATE, clients=run["clients"]).finish()
        runs.append(run | {"confirmed": whole["confirmed_per_s"], "median": whole["direct_p50_ms"],
                           "direct": whole["direct_p99_ms"], "all": whole["all_p99_ms"]})
        name = "{offered:,} offered, {clients:,} clients, {servers} servers".format(**run)
        yield Figure(f"{name}: confirmed", whole["confirmed_per_s"] / 1000, "thousand/s", "", True)
        yield Figure(f"{name}: 99% of those not behind a wrong guess", whole["direct_p99_ms"], "ms", "", True)
        yield Figure(f"{name}: 99% of all", whole["all_p99_ms"], "ms", "", True)
    plot_scale(runs, options.out / "scale.png")


@benchmark
def overload(lab, options):
    """Ten times that load; then losing the sequencer, and pausing every server, at the usual load"""
    whole = Load(lab, options, 8, times=10).finish()
    yield Figure("Overloaded: confirmed", whole["confirmed_per_s"] / 1000, "thousand/s", "200", whole["confirmed_per_s"] >= RATE)
    yield Figure("Overloaded: the sequencer's peak memory", peak_memory(lab), "MiB", "", True)
    yield Figure("Overloaded: the backlog drained in", whole["drain_s"], "s", "", True)

    load = Load(lab, options, 20)
    load.await_steady()
    lab.server("leader", "kill")
    stall = load.finish()["stall_s"]
    yield Figure("Stall when the sequencer is killed at peak", stall, "s", "2", stall < 2)

    lab.server("all", "start")
    load = Load(lab, options, 20)
    load.await_steady()
    lab.server("all", "pause")
    time.sleep(3)
    lab.server("all", "resume")
    yield Figure("Stall when all servers pause for 3 s", load.finish()["stall_s"], "s", "", True)


@benchmark
def slow_client(lab, options):
    """The firm's load, beside a client that asks for everything and reads nothing"""
    credentials = lab.client("deaf").folder / "credentials"
    load = Load(lab, options, 30)
    load.await_steady()
    with deaf_client(lab.server_config(lab.leader())["listen"], credentials):
        yield from load.rows("Beside a client that does not read")
        yield Figure("Beside a client that does not read: the sequencer's peak memory", peak_memory(lab), "MiB", "", True)


@benchmark
def build_in_load(lab, options):
    """A real build during the firm's load, which also competes with local disk's"""
    twin, office = workspace(lab, options.size), lab.client("office", milliseconds(RTT))
    office.run(f"{BIN}/ahead warm {twin.name}")
    row, load = Times("Full build during the firm's load", 1.5), Load(lab, options, 60)
    load.await_steady()
    twin.time(row, office, options.make, check=DIGEST)
    load.finish()
    yield row


@benchmark
def office_cache(lab, options):
    """Fifty cold clients pull the workspace across their office's link, and one then builds it"""
    twin, cache = workspace(lab, options.size), OfficeCache(lab)
    warm = f"{BIN}/ahead warm {twin.name}"
    alone = lab.client("alone", milliseconds(RTT))
    alone.plain(warm)
    desks = [cache.client(f"desk{number}", milliseconds(RTT), office="branch") for number in range(50)]
    began = time.monotonic()
    for job in [desk.start_plain(warm) for desk in desks]:
        job.finish(timeout=PATIENCE)
    yield Figure("Fifty cold clients: all had the workspace in", time.monotonic() - began, "s", "", True)
    once, together = alone.wire_bytes()[1], sum(desk.wire_bytes()[1] for desk in desks)
    yield Figure("One cold client pulled", once / 1e6, "MB", "", True)
    yield Figure("Fifty cold clients pulled", together / once, "times that", "about 1", together < 2 * once)
    twin.time(Times("A check of what they were given"), desks[-1], options.make, check=DIGEST)
