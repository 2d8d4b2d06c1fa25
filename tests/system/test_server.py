"""One server's disk, its backups and its monitoring; and many clients at once."""
import json
import os
import resource
import subprocess
import urllib.request

import pytest
from harness import BIN, Lab, ahead, eventually, local

PATIENCE = ['patience = "2s"']
# Prints each number once a file of that name is saved. A later file implies every earlier one.
COUNT = "mkdir -p count; for ((i = 1; ; i++)); do echo $i >count/$i && sync count/$i || exit; echo $i; done"


def page(lab, path):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return direct.open(f"http://{lab.server_config(1)['metrics']}/{path}").read().decode()


def metric(lab, name):
    return next(float(line.split()[1]) for line in page(lab, "metrics").splitlines() if line.startswith(f"ahead_{name} "))


def start_load(lab, options):
    return subprocess.Popen([BIN / "ahead-lab", "load", lab.folder, "--threads=2", "--files=2000", *options.split()],
                            stdout=subprocess.PIPE, text=True)


def finish_load(load):
    output = load.communicate(timeout=200)[0]
    assert load.returncode == 0
    return json.loads(output.splitlines()[-1])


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
    lab.client("writer").plain(f"mkdir unwatched; head -c 50000 /dev/urandom | tee {lab.scratch}/file >unwatched/file")
    lab.server(1, "stop")
    blob, = (lab.folder / "server-1/data").glob("**/*.blob")
    flipped = bytearray(blob.read_bytes())
    # If it was saved in several steps, the blob also holds its earlier lengths, which nobody reads.
    flipped[flipped.index((lab.scratch / "file").read_bytes()[:-16]) + 25000] ^= 1
    blob.write_bytes(flipped)
    lab.server(1, "start")
    reader.link("--heal")
    assert local(f"cat {reader.mount}/unwatched/file", status=1).output == ""
    assert "Corruption" in lab.logs()["server-1"]


@pytest.mark.lab(settings=['orphan_grace = "1s"', 'sweep_every = "300ms"'])
def test_dead_content_is_collected_while_files_are_written(lab):
    client = lab.client("client")
    client.plain("""head -c 300000 /dev/urandom >kept; sha256sum <kept >sum
                    for i in {1..40}; do head -c 500000 /dev/urandom >dead; cp kept copy; rm dead kept; mv copy kept; done""")
    eventually(lambda: client.plain("touch sum") and "swept" in lab.logs()["server-1"] and 0 < metric(lab, "chunk_bytes") < 1e6)
    lab.client("fresh").plain("sha256sum <kept | cmp - sum")
    ahead(f"fsck {lab.folder}")


def test_a_backup_is_of_one_moment_and_restores_into_a_new_cluster(lab):
    listing = """cd tree; find . -printf '%p %y %m %U:%G %n %s %T@ %l\\n' | sort; cat $(find . -type f | sort) | sha256sum
                 python3 -c "import os; print(os.getxattr('a/big', 'user.k'))" """
    client, file = lab.client("client"), lab.scratch / "backup"
    client.plain("""mkdir -p tree/a/empty; cd tree; head -c 700000 /dev/urandom >a/big; ln a/big twin; ln -s a/big link
                    truncate -s 20M sparse; echo end >>sparse; mkfifo pipe; touch -d 2001-02-03 {1..200}; chmod 2750 a
                    python3 -c "import os; os.setxattr('a/big', 'user.k', b'v')" """)
    counting = client.start_plain(COUNT)
    eventually((client.mount / "count/20").exists)
    ahead(f"backup {lab.folder} {file}")
    counting.kill()
    assert "not empty" in ahead(f"restore {lab.folder} {file}", status=1).errors

    with Lab() as new:
        local(f"head -c -40 {file} >{file}.cut")
        assert "cut short" in ahead(f"restore {new.folder} {file}.cut", status=1).errors
        ahead(f"restore {new.folder} {file}")
        ahead(f"fsck {new.folder}")
        restored = new.client("client")
        assert restored.plain(listing).output == client.plain(listing).output
        counted = sorted(map(int, restored.plain("ls count").output.split()))
        assert len(counted) >= 20 and counted == list(range(1, len(counted) + 1))


def test_a_backup_never_replaces_what_is_not_a_file(lab):
    local("mkfifo tape; ln -s tape link; touch empty", lab.scratch)
    for name in "tape", "link", ".":
        assert "not a regular file" in ahead(f"backup {lab.folder} {name}", lab.scratch, status=1).errors
    assert (lab.scratch / "link").is_symlink() and (lab.scratch / "tape").is_fifo()
    for name in "tape", "empty", ".":
        assert "not a backup" in ahead(f"restore {lab.folder} {name}", lab.scratch, status=1).errors


def test_a_client_that_stops_reading_is_sent_little_and_delays_nobody(lab):
    client, file = lab.client("client", mbit=0), lab.scratch / "backup"
    client.plain("head -c 64M /dev/urandom >big")
    os.mkfifo(f"{file}.partial")
    stuck = subprocess.Popen([BIN / "ahead", "backup", lab.folder, file])
    try:
        with open(f"{file}.partial"):  # and never read
            eventually(lambda: metric(lab, "fetched_bytes_total") > 4e6)
            assert client.plain("for i in {1..300}; do echo $i >f; done; cat f").output == "300\n"
            assert metric(lab, "fetched_bytes_total") < 32e6
    finally:
        stuck.kill()
        stuck.wait()


def test_metrics_and_health(lab):
    assert page(lab, "health") == "sequencer\n"
    before = metric(lab, "mutations_confirmed_total")
    lab.client("client").plain("mkdir a b c")
    assert metric(lab, "mutations_confirmed_total") == before + 3
