"""P412, P413: an administrator finds who causes the load and who holds a lock, and breaks that."""
import json
import re
import subprocess
import urllib.request

import pytest
from harness import BIN, ahead, eventually
from harness.faulty_disks import FaultyDisks
from harness.rigs.cluster import await_spare


def told(lab, words):
    return json.loads(ahead(f"{words.replace('DIR', str(lab.folder))} --json").output)


@pytest.mark.lab(servers=2, groups=2)
def test_top_names_the_busy_user_and_volume(lab):
    lab.volume("create", "chip", group=2)
    lab.client("idle", user="7001:7001").plain("ls -l")
    lab.client("busy", user="7002:7002").start_plain("while :; do head -c 100K /dev/urandom >chip/file; done")
    eventually(lambda: sum("/chip" in one["volumes"] for one in told(lab, "cluster clients DIR")) == 2)
    clients = {one["uid"]: one for one in told(lab, "cluster clients DIR")}
    assert set(clients) == {7001, 7002}

    def writer():
        return [one for one in told(lab, "cluster top DIR --every 500ms")["load"] if one["bytes_in_per_second"] > 50_000]
    busiest, = eventually(writer)
    assert (busiest["user"], busiest["host"], busiest["volume"]) == (clients[7002]["user"], "127.0.0.1", "/chip")
    assert busiest["busy"] > 0 and busiest["batches_per_second"] > 0
    lines = ahead(f"cluster top {lab.folder} --by volume --every 200ms --count 2").output.splitlines()
    assert [line.split()[:2] for line in lines if "busy" in line] == [["volume", "busy"]] * 2
    assert "--by takes" in ahead(f"cluster top {lab.folder} --by team", status=1).errors

    lab.server(2, "kill")
    assert len(told(lab, "cluster top DIR --every 100ms")["silent_servers"]) == 1
    assert "are unknown" in ahead(f"lock list {lab.folder}", status=1).errors


@pytest.mark.lab(servers=3)
@pytest.mark.parametrize("where", ["mount", "job"])
def test_a_lock_is_listed_and_broken_and_its_holder_writes_no_more(lab, where):
    lab.volume("create", "chip")
    ann, bob = lab.client("ann", user="7001:7001"), lab.client("bob", user="7002:7002")
    name = 'd/a "b"\n\x1b[2J'
    start = ann.start if where == "job" else ann.start_plain
    holder = start('umask 0; mkdir d; exec 3>>"$NAME"; flock 3; echo; read; echo late | cat >&3', cwd="chip",
                   stdin=subprocess.PIPE, env={"NAME": name})
    holder.read_line()
    lock, = told(lab, "lock list DIR")
    assert (lock["path"], lock["uid"], lock["host"], lock["exclusive"]) == (f"/chip/{name}", 7001, "127.0.0.1", True)
    table = ahead(f"lock list {lab.folder}").output
    assert len(table.splitlines()) == 2 and "\x1b" not in table

    def break_it(*words):
        return subprocess.run([BIN / "ahead", "lock", "break", lab.folder, *words], capture_output=True, text=True)
    for words, why in (["chip/none"], "has no"), (["chip/d"], "nobody has"), ([lock["path"], "--holder", "5"], "has no lock"):
        refused = break_it(*words)
        assert refused.returncode == 1 and why in refused.stderr
    bob.plain("flock -n chip/d/* true", status=1)

    assert break_it(lock["path"]).returncode == 0
    assert told(lab, "lock list DIR") == []
    bob.plain("flock -n chip/d/* sh -c 'echo taken >>\"$0\"' chip/d/*")
    holder.tell()
    assert holder.finish(status=None).status != 0
    assert bob.plain("cat chip/d/*").output == "taken\n"


def test_a_user_may_do_none_of_it(lab):
    ahead(f"user add {lab.folder} reader --backup --out {lab.scratch}/reader")
    for words in "cluster top DIR", "cluster clients DIR", "lock list DIR", "lock break DIR /", "volume reserve DIR / 1MiB":
        ahead(words.replace("DIR", f"{lab.scratch}/reader"), status=1)


@pytest.mark.lab(servers=3)
def test_a_follower_with_a_slow_disk_is_no_spare(lab):
    disks = FaultyDisks(lab)
    await_spare(lab.folder, 1)
    follower = 1 if lab.leader() != 1 else 2
    disks.slow(follower, 500)
    status = eventually(lambda: re.search("(?s)to sync.*", ahead(f"cluster status {lab.folder}", status=None).output))
    assert "1 more may fail" not in status[0]

    def sync_time():
        metrics = urllib.request.urlopen(f"http://{lab.server_config(follower)['metrics']}/metrics").read().decode()
        return float(re.search(r"^ahead_disk_sync_seconds (.*)", metrics, re.M)[1])
    eventually(lambda: sync_time() >= 0.5)
    disks.heal(follower)
    await_spare(lab.folder, 1)
