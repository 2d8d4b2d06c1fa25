"""What one user's worst messages cost everybody else, and what small writes cost the servers' disks."""
import time

from measure import Figure, benchmark

from harness import BIN, PYTHON, Job, Lab, local
from harness.lab import ahead

ATTACKER = BIN.parent / "tests/attacker"
BAR = 250  # milliseconds

# The names are those of tests/hostile/attacker/main.cc, each with its number of connections.
ATTACKS = [
    ("most-writes", 1, "half a million writes in each batch"),
    ("scattered-writes", 1, "four bytes into each of 3,700 blocks"),
    ("scattered-writes", 16, "four bytes into each of 3,700 blocks"),
    ("large-writes", 4, "30 MiB in each batch"),
    ("deep-renames", 1, "half a million renames 4,000 folders deep"),
    ("deep-renames", 16, "half a million renames 4,000 folders deep"),
    ("creates", 4, "as many new files as a batch may hold"),
    ("wrong-guesses", 4, "half a million wrong guesses"),
    ("locks", 4, "10,000 locks on each file, and the stream ended twice"),
    ("leases", 16, "leases of numbers"),
    ("streams", 2, "a new stream for each batch"),
    ("open-files", 4, "130,000 files kept open"),
    ("watches", 16, "two million folders to watch, compressed"),
    ("pings", 64, "pings"),
    ("deep-tree", 1, "guesses 200,000 folders deep"),
]

PROGRAMS = {
    "20,000 scattered one-byte writes": "for n in range(20000): os.pwrite(file, b'x', n * 65536 + 65535)",
    "9,000 locks": "for n in range(9000): fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * n)",
}


def add_user(lab, name, uid):
    ahead(f"user add {lab.folder} {name} --ids {uid}:{uid} --out {lab.scratch}/{name}")


def start(lab, user, name, amount, connections=1):
    address = lab.server_config(lab.leader())["listen"]
    return lab.adopt(Job(f"{ATTACKER} {address} {lab.scratch}/{user}/credentials {name} {amount} {connections}", lab.scratch))


def slowest_write_beside(lab, job):
    """A bystander writes, and reads the file back, until the job has ended."""
    slowest = 0
    while not slowest or job.process.poll() is None:
        slowest = max(slowest, float(start(lab, "alice", "bystander", 2).finish().output))
    job.finish()
    return slowest


def open_to_all(lab):
    lab.client("root").plain("chmod 1777 .")
    add_user(lab, "alice", 1001)
    add_user(lab, "eve", 1003)


@benchmark
def attacks(lab, options):
    """A bystander's slowest write while another user sends the costliest messages that he can"""
    def row(what, job):
        slowest = slowest_write_beside(lab, job)
        return Figure(f"Slowest write beside {what}", slowest, "ms", str(BAR), slowest < BAR)

    open_to_all(lab)
    seconds = 2 * options.runs
    yield row("nothing", Job(f"sleep {seconds}", lab.scratch))
    office = lab.client("office", "60ms")
    for name, program in PROGRAMS.items():
        opening = f"import fcntl, os; file = os.open('{name}', os.O_CREAT | os.O_RDWR)"
        yield row(f"a job's {name}", office.start(f'{PYTHON} -c "{opening}\n{program}"'))
    for name, connections, what in ATTACKS:
        yield row(f"{what}, on {connections} connection{'s' * (connections > 1)}", start(lab, "eve", name, seconds, connections))
    yield row("fsck of all that", Job(f"{BIN}/ahead fsck {lab.folder}", lab.scratch))
    changes = sum(log.count("ready: the sequencer") for log in lab.logs().values()) - 1
    yield Figure("Failovers meanwhile", changes, "", "0", changes == 0)


@benchmark
def small_writes(_, options):
    """The most that a server's store holds during a million writes of 100 bytes, each saved by itself"""
    count = 10_000 * options.size
    for name, initial in ("appends", 0), ("overwrites", 16 << 20), ("sparse-writes", 0):
        with Lab(options.servers) as lab:
            open_to_all(lab)
            data, peaks = lab.folder / "server-1/data", [0, 0]
            job = start(lab, "eve", name, count)
            quiet_until = None
            while not quiet_until or time.monotonic() < quiet_until:
                time.sleep(0.5)
                if not quiet_until and job.process.poll() is not None:
                    quiet_until = time.monotonic() + 11  # until the last flush
                # In this order, the second figure leaves out the first.
                sizes = local(f"du -sk {data}/store {data} 2>/dev/null || true").output.splitlines()
                peaks = [max(peak, int(line.split()[0]) << 10) for peak, line in zip(peaks, sizes)]
            job.finish()
            ratio = (peaks[0] - initial) / (100 * count)
            yield Figure(f"{name}: the store's peak over the bytes written", ratio, "times", "5", ratio <= 5)
            yield Figure(f"{name}: the log's peak, which does not grow with them", peaks[1] / 1e6, "MB", "", True)
