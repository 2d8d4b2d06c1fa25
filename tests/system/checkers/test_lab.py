"""The lab does what it says, since every other test believes it."""
import os
import subprocess
import time
from pathlib import Path

import pytest
from harness import BIN, eventually, local


def is_alive(pid):
    return local(f"ps -o stat= -p {pid}", status=None).output[:1] not in ("", "Z")


def birth_of(pid):
    """Tells a process from a later one with its number: on a busy machine the numbers wrap within seconds."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    except OSError:
        return None


def is_mounted(path):
    return f" {path} " in Path("/proc/self/mounts").read_text()


def start_once_cut(client, cut, script):
    """Merely entering the share takes a round trip."""
    job = client.start_plain(f"echo entered; read; {script}", stdin=subprocess.PIPE)
    job.read_line()
    client.link(cut)
    job.tell()
    return job


@pytest.mark.lab(servers=3)
def test_down_leaves_nothing_even_of_paused_parts(lab):
    client = lab.client("client")
    groups = ",".join(str(lab.pid(part)) for part in ("emulator", "client", "server-1", "server-2", "server-3"))
    processes = local(f"pgrep -g {groups}").output.split()
    assert len(processes) >= 8  # with the etcd members
    births = {pid: birth_of(pid) for pid in processes}
    lab.server("all", "pause")
    client.daemon("pause")
    lab.down()
    assert [pid for pid in processes if is_alive(pid) and birth_of(pid) == births[pid]] == []
    assert not is_mounted(client.mount)


def test_a_lab_ends_with_its_owner(tmp_path):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as owner:
        local(f"{BIN}/ahead-lab up lab --servers 1 --owner {owner.pid}; {BIN}/ahead-lab client lab c --rtt 0ms", tmp_path)
        pids = [path.read_text().split()[0] for path in tmp_path.glob("lab/*/pid")]
    eventually(lambda: not any(map(is_alive, pids)))
    assert len(pids) == 3 and not is_mounted(tmp_path / "lab/c/mnt")


@pytest.mark.lab(servers=3)
def test_no_server_is_reached_around_the_link(lab):
    client, witness = lab.client("client"), lab.client("witness")
    job = start_once_cut(client, "--cut", "mkdir made")
    lab.server("leader", "kill")
    witness.plain("mkdir after-failover")
    time.sleep(3)  # a client follows a redirection to an address that it was not given after a while
    assert os.listdir(witness.mount) == ["after-failover"]
    client.link("--heal")
    job.finish()
    assert (witness.mount / "made").is_dir()


def test_a_one_way_cut_passes_requests_but_no_answers(lab):
    client, witness = lab.client("client"), lab.client("witness")
    job = start_once_cut(client, "--cut-down", "mkdir made")
    up, down = client.wire_bytes()
    eventually(lambda: client.wire_bytes()[0] > up)
    witness.plain("mkdir news")
    assert client.wire_bytes()[1] == down and job.process.poll() is None
    client.link("--heal")
    job.finish()


def test_a_killed_client_starts_again(lab):
    client = lab.client("client")
    client.plain("echo kept >file")
    client.daemon("kill")
    client.daemon("start")
    assert client.plain("cat file").output == "kept\n"


@pytest.mark.parametrize("words, complaint", [
    ("client {} a --rtt 60", "not a duration"), ("client {} ../a", "only letters"), ("link {} ghost --cut", "no client named"),
    ("server {} 2 kill", "from 1 to 1"), ("server {} 1 melt", "not an action"), ("up {}", "not empty"), ("down {}/x", "not a lab")])
def test_mistakes_are_explained(lab, words, complaint):
    assert complaint in local(f"{BIN}/ahead-lab {words.format(lab.folder)}", status=1).errors


@pytest.mark.skipif(subprocess.run(["unshare", "-pf", "--mount-proc", "true"], stderr=subprocess.DEVNULL).returncode != 0,
                    reason="needs a namespace of process numbers")
def test_stopping_does_not_wait_for_a_stranger_that_is_given_the_servers_number(tmp_path):
    """The lab looks away, as it does on a busy machine, while a stand-in for the server ends and its number is used again."""
    local(f"{BIN}/ahead-lab up lab --servers 1 --owner {os.getpid()}; mkdir -p fake/server-1; cp lab/lab.toml fake; {BIN}/ahead-lab down lab", tmp_path)
    (tmp_path / "script").write_text(f"""
        mkfifo ready asked go idle
        setsid bash -c 'trap "echo >asked; read <go; exit" TERM; echo >ready; while :; do read -t 0.1 <>idle; done' &
        server=$!; read <ready
        echo $server $(cut -d' ' -f22 /proc/$server/stat) >fake/server-1/pid
        ({BIN}/ahead-lab server fake 1 stop & echo $! >stopper; wait $!) & stopping=$!
        read <asked; until test -s stopper; do :; done
        kill -STOP $(<stopper); sleep 0.1; echo >go; wait $server || :
        echo $((server - 1)) >/proc/sys/kernel/ns_last_pid; sleep 100 &
        test $! = $server
        kill -CONT $(<stopper); wait $stopping""")
    local("unshare -pf --kill-child --mount-proc bash -e script", tmp_path)


def test_a_daemon_pauses_while_its_helper_waits_on_its_own_mount(lab):
    """The helper that drops stale pages then sleeps in the kernel, where no signal stops it."""
    near, far = lab.client("near"), lab.client("far", "20ms")
    near.plain("for i in $(seq 8); do echo x >f$i; done")
    near.start_plain("for round in $(seq 2000); do for i in $(seq 8); do echo x >>f$i; done; done")
    for i in range(1, 9):
        far.start_plain(f"exec 3<>f{i}; for round in $(seq 2000); do cat f{i} >/dev/null; flock 3; echo y >>f{i}; flock -u 3; done")
    for _ in range(25):
        far.daemon("pause")
        threads = local(f"ps -eLo pgid=,state= | awk '$1 == {far.pid} {{ print $2 }}'").output.split()
        assert threads and set(threads) <= set("TDZ")
        far.daemon("resume")
        far.plain("cat f1")
