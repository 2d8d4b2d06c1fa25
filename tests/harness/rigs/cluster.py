"""What the tests of the cluster share."""
import contextlib
import itertools
import json
import shutil
import subprocess

from harness import BIN, Job, eventually
from harness.writer import Writer

_names = itertools.count()


def fresh_client(lab, **options):
    return lab.client(f"fresh{next(_names)}", **options)


class Load:
    def __init__(self, lab):
        self.writers = [Writer(fresh_client(lab, rtt="10ms"), ahead, rest=0.04) for ahead in (False, True)]

    def goes_on(self):
        for writer in self.writers:
            writer.goes_on()


@contextlib.contextmanager
def load(lab):
    """Clients write throughout. None may see an error, and all that they saved must be there, once."""
    running = Load(lab)
    running.goes_on()
    yield running
    running.goes_on()
    reader = fresh_client(lab)
    for writer in running.writers:
        writer.finish()
        writer.check(reader)


def ahead(*words, status=0):
    done = subprocess.run([BIN / "ahead", *map(str, words)], capture_output=True, text=True, timeout=60)
    assert status in (None, done.returncode), done.stdout + done.stderr
    return done.stdout + done.stderr


def state(folder, server):
    """What `ahead cluster status` says of one server."""
    rows = (line.split(maxsplit=3) for line in ahead("cluster", "status", folder, status=None).splitlines())
    return next((row[3] for row in rows if row[0] == str(server)), "")


def await_spare(folder, count):
    eventually(lambda: f"{count} more may fail" in ahead("cluster", "status", folder, status=None))


def roles(lab):
    """The sequencer's number, then the others'."""
    leader = lab.leader()
    return [leader] + [server for server in range(1, lab.servers + 1) if server != leader]


def make_leader(lab, server):
    """So that what clients read comes from that server's store."""
    while (leader := lab.leader()) != server:
        lab.server(leader, "kill")
        lab.leader()
        lab.server(leader, "start")


def data(lab, server):
    return lab.folder / f"server-{server}/data"


def in_every_volume(lab, server, pattern):
    """The paths that match in the folder of any of its volumes. A glob with ** fails if the server removes a folder meanwhile."""
    return sorted([*data(lab, server).glob(pattern), *data(lab, server).glob(f"volumes/*/{pattern}")])


def vouch(lab, *servers):
    """The operator's word that these servers, which wait for a dead one, have their latest disks."""
    for server in servers:
        eventually(lambda: "create the file 'vouch'" in state(lab.folder, server))
    for server in servers:
        (data(lab, server) / "vouch").touch()


def admit_users(lab):
    """The last step of a new founding of group 1."""
    eventually(lambda: "could not be asked" not in ahead("user", "list", lab.folder))


def log(lab, server):
    return lab.logs()[f"server-{server}"]


def members(lab, server):
    """The process ids of a server's children. TSan starts one of its own, to match a report against its suppressions."""
    found = subprocess.run(["ps", "-o", "pid=,comm=", "--ppid", str(lab.pid(f"server-{server}"))], capture_output=True, text=True)
    return [int(line.split()[0]) for line in found.stdout.splitlines() if "llvm-symbolizer" not in line]


@contextlib.contextmanager
def running(*command):
    process = subprocess.Popen(list(map(str, command)))
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def server(folder, number):
    return running(BIN / "ahead", "server", "--config", folder / f"server-{number}/server.toml")


def spare_host(lab, number):
    """A loopback address that is the lab's alone."""
    return lab.server_config(1)["listen"].rsplit(".", 1)[0] + f".{50 + number}"


def found_again(lab, *settings):
    lab.server("all", "stop")
    for number in (1, 2, 3):
        shutil.rmtree(data(lab, number) / "cluster")
        (data(lab, number) / "found").touch()
        with open(data(lab, number).parent / "server.toml", "a") as config:
            config.writelines(line + "\n" for line in settings)


def start_an_outside_etcd(lab, program="etcd"):
    """Returns the setting that names it."""
    host, keys = lab.server_config(1)["listen"].split(":")[0], lab.folder / "server-1/credentials"
    setting = f"etcd = ['{host}:2379']"
    found_again(lab, f"cluster.{setting}")
    lab.adopt(Job(f"""exec {program} --data-dir=etcd --listen-peer-urls=http://{host}:2380 \
                      --listen-client-urls=https://{host}:2379 \
                      --advertise-client-urls=https://{host}:2379 --cert-file={keys}/cert.pem --key-file={keys}/key.pem \
                      --client-cert-auth --trusted-ca-file={keys}/servers-ca.pem --logger=zap --log-level=error""", lab.scratch))
    return setting


def start_load(lab, options):
    return subprocess.Popen([BIN / "ahead-lab", "load", lab.folder, "--threads=2", "--files=2000", *options.split()],
                            stdout=subprocess.PIPE, text=True)


def finish_load(load):
    output = load.communicate(timeout=200)[0]
    assert load.returncode == 0
    return json.loads(output.splitlines()[-1])
