"""One server's disk and its monitoring; and many clients at once."""
import resource
import urllib.request

import pytest
from harness import ahead, eventually, local
from harness.rigs.cluster import finish_load, start_load

PATIENCE = ['patience = "2s"']
# Prints each number once a file of that name is saved. A later file implies every earlier one.
COUNT = "mkdir -p count; for ((i = 1; ; i++)); do echo $i >count/$i && sync count/$i || exit; echo $i; done"


def page(lab, path):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(f"http://{lab.server_config(1)['metrics']}/{path}").read().decode()


def metric(lab, name):
    return next(float(line.split()[1]) for line in page(lab, "metrics").splitlines() if line.startswith(f"ahead_{name} "))


@pytest.mark.parametrize("shape", ["", "--one-folder --stream=20MiB"])
def test_every_answer_is_right_under_load_across_a_kill(lab, shape):
    load = start_load(lab, f"--clients=50 --rate=10000 --time=3s --every=500ms --rtt=20ms {shape}")
    load.stdout.readline()
    lab.server(1, "kill")
    lab.server(1, "start")
    whole = finish_load(load)
    assert whole["confirmed"] > 20000 and whole["wrong_guesses"] > 0 and whole["header_changes_heard"] > 0
    ahead(f"fsck {lab.folder}")


def test_a_disk_that_refuses_writes_never_yields_saved(lab):
    client = lab.client("client", settings=PATIENCE)
    resource.prlimit(lab.pid("server-1"), resource.RLIMIT_FSIZE, (20000, 20000))
    saved = client.plain(COUNT, status=1).output.split()
    assert saved and "File too large" in lab.logs()["server-1"]
    lab.server(1, "kill")
    lab.server(1, "start")
    assert lab.client("fresh").plain(f"cat count/{{1..{saved[-1]}}}").output.split() == saved


def test_a_flipped_bit_stops_a_lone_server_and_is_never_served(lab):
    # A client that starts later prefetches the file, and so stops the server before it has mounted.
    reader = lab.client("reader", settings=PATIENCE)
    reader.link("--cut")
    # In one write, since a block that grows by a little is stored as a patch, and would not be found whole.
    lab.client("writer").plain(f"""mkdir unwatched; head -c 50000 /dev/urandom >{lab.scratch}/file
                                   dd if={lab.scratch}/file of=unwatched/file bs=50000 status=none""")
    lab.server(1, "stop")
    blob, = (lab.folder / "server-1/data").glob("store/*.pack")
    flipped = bytearray(blob.read_bytes())
    # If it was saved in several steps, the blob also holds its earlier lengths, which nobody reads.
    flipped[flipped.index((lab.scratch / "file").read_bytes()[:-16]) + 25000] ^= 1
    blob.write_bytes(flipped)
    lab.server(1, "start")
    reader.link("--heal")
    assert local(f"cat {reader.mount}/unwatched/file", status=1).output == ""
    assert ".pack is damaged" in lab.logs()["server-1"]


@pytest.mark.lab(settings=['orphan_grace = "1s"', 'sweep_every = "300ms"'])
def test_dead_content_is_collected_while_files_are_written(lab):
    client = lab.client("client")
    client.plain("""head -c 300000 /dev/urandom >kept; sha256sum <kept >sum
                    for i in {1..40}; do head -c 500000 /dev/urandom >dead; cp kept copy; rm dead kept; mv copy kept; done""")
    eventually(lambda: client.plain("touch sum") and "swept" in lab.logs()["server-1"] and 0 < metric(lab, "chunk_bytes") < 1e6)
    lab.client("fresh").plain("sha256sum <kept | cmp - sum")
    ahead(f"fsck {lab.folder}")


def test_metrics_and_health(lab):
    assert page(lab, "health") == "sequencer\n"
    before = metric(lab, "mutations_confirmed_total")
    lab.client("client").plain("mkdir a b c")
    assert metric(lab, "mutations_confirmed_total") == before + 3
