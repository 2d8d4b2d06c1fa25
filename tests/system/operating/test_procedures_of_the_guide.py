"""The guide's procedures and the monitoring tell an operator the truth."""
import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import time
import urllib.request

import pytest
from harness import BIN, PROGRAMS, ROOT, Job, ahead, eventually, local
from harness.rigs.cluster import await_spare, server, spare_host, state
from harness.rigs.operator import ACROSS_VOLUMES, HASTY, copy_of_the_clusters_folder, ends_within


@pytest.mark.lab(seconds=115)
def test_an_older_copy_of_the_clusters_folder_gives_no_two_servers_one_number(lab):
    """A server's number is its certificate's serial number. Removing either of two servers with one number would revoke both, for good."""
    offline = copy_of_the_clusters_folder(lab)
    ahead(f"group add {lab.folder} {spare_host(lab, 2)}")
    with server(lab.folder, 2):
        lab.volume("create", "chip", group=2)
        if ahead(f"group add {offline} {spare_host(lab, 3)}", status=None).status:
            return
        ahead(f"group remove {offline} 3 --lost")
        move = lab.adopt(Job(f"{BIN}/ahead volume move {lab.folder} chip --group 1", lab.folder))
        assert ends_within(move, 20) and move.finish(None).status == 0, move.errors


@pytest.mark.lab(seconds=115)
def test_a_group_that_is_removed_with_an_older_copy_of_the_folder_is_revoked(lab):
    """That copy did not make the group's servers. Whoever gets a retired server's disk must not stay root on the share."""
    offline = copy_of_the_clusters_folder(lab)
    lab.client("ann").plain("umask 77; echo secret >f")
    ahead(f"group add {lab.folder} {spare_host(lab, 2)}")
    thief = lab.scratch / "thief"
    thief.mkdir()
    (thief / "client.toml").write_text(f"servers = ['{lab.server_config(1)['listen']}']\ncredentials = '{lab.folder}/server-2/credentials'\n"
                                       "mount = 'mnt'\nfolder = 'state'\n")

    def is_admitted():
        return "it is the sequencer" in ahead(f"doctor --config {thief}/client.toml", status=None).output

    assert is_admitted()
    removal = ahead(f"group remove {offline} 2 --lost", status=None)
    if removal.status == 0:
        time.sleep(2)
        assert not is_admitted(), removal.output
    ahead(f"group remove {lab.folder} 2 --lost")
    assert not is_admitted()


def put_a_firewall_between_the_servers(lab, clients_port_is_closed):
    """Returns the file that closes the clients' port to other servers. Two volumes have different sequencers."""
    local(f"gcc -shared -fPIC -o firewall.so {PROGRAMS}/firewall.c", lab.scratch)
    switch, port = lab.scratch / "closed", lab.server_config(1)["listen"].split(":")[1]
    lab.volume("create", "chip", group=2)
    lab.client("maker").plain("echo a >a; echo b >chip/b")
    if clients_port_is_closed:
        switch.touch()
    lab.server("all", "stop")
    lab.launcher = ["env", f"LD_PRELOAD={lab.scratch}/firewall.so", f"FIREWALL={switch}", f"FIREWALL_PORT={port}"]
    lab.server("all", "start")
    lab.launcher = []
    return switch


@pytest.mark.lab(servers=2, groups=2, seconds=115)
def test_the_ports_that_the_guide_lists_are_enough(lab):
    """Servers call each other on port 7440, to check guesses in other volumes, pass the table on and move volumes."""
    row = re.search(r"^\| 7440 \|(.*?)\|", (ROOT / "docs/operate/install.md").read_text(), re.M)[1]
    switch = put_a_firewall_between_the_servers(lab, "servers" not in row)
    job = lab.client("ann").start(ACROSS_VOLUMES)
    has_ended = ends_within(job, 15)
    switch.unlink(missing_ok=True)
    assert job.finish(timeout=60).output == "a\nb\n"
    assert has_ended


@pytest.mark.lab(servers=2, groups=2, seconds=115)
@pytest.mark.parametrize("end", ["patience", "SIGTERM"])
def test_a_job_can_end_while_two_groups_cannot_reach_each_other(lab, end):
    """The client reaches both, so neither of its links has any trouble. Still `--patience` runs out, and SIGTERM ends the job."""
    put_a_firewall_between_the_servers(lab, True)
    job = lab.client("ann").start(ACROSS_VOLUMES, *["--patience", "5s"] * (end == "patience"))
    if end == "SIGTERM":
        time.sleep(5)
        job.process.terminate()
    assert ends_within(job, 40), job.errors


@pytest.mark.parametrize("inside_a_job", [False, True])
def test_a_waiting_run_does_not_succeed_without_its_writes(lab, inside_a_job):
    """With `--wait`, and for all that a job starts on the plain mount, only `close` hears of a lost write. Neither a shell nor
    `exit` looks at that, so `ahead run` must."""
    ann = lab.client("ann", settings=["patience = '3s'"])
    script = "sh -c 'exec 3>f; echo opened; read go; echo precious >&3'"
    job = (ann.start(f"{BIN}/ahead run --wait -- {script}", stdin=subprocess.PIPE) if inside_a_job
           else ann.start(script, "--wait", stdin=subprocess.PIPE))
    job.read_line()
    lab.server(1, "kill")
    job.tell()
    ends_within(job, 20)
    lab.server(1, "start")
    if job.finish(None, 60).status == 0:
        time.sleep(3)
        assert lab.client("bob").plain("cat f").output == "precious\n"


def scrape(lab, number, page="metrics"):
    """Empty if it fails."""
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(f"http://{lab.server_config(number)['metrics']}/{page}", timeout=10).read().decode()
    return ""


def no_alert_fires(lab, selector):
    """Whether Prometheus would be silent after an hour in which the servers said what they say now."""
    series = []
    for number in range(1, lab.servers + 1):
        text, instance = scrape(lab, number), f'instance="{number}"'
        series.append({"series": f'up{{job="aheadfs",{instance}}}', "values": f"{int(bool(text))}x60"})
        series += [{"series": f"{name}{{{instance},{labels}}}", "values": f"{value}x60"}
                   for name, labels, value in re.findall(r"^(ahead_\w+)(?:\{(.*)\})? (\S+)$", text, re.M)]
    check = {"expr": f'ALERTS{{alertstate="firing",{selector}}}', "eval_time": "60m", "exp_samples": []}
    rules = {"rule_files": [str(ROOT / "packaging/monitoring/alerts.yml")],
             "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}]}
    (lab.scratch / "rules").write_text(json.dumps(rules))
    tested = local("promtool test rules rules 2>&1", lab.scratch, status=None)
    assert tested.status == 0 or "ALERTS" in tested.output, tested.output
    return tested.status == 0


@pytest.mark.lab(servers=2, groups=2)
def test_a_critical_alert_fires_when_a_whole_group_is_down(lab):
    """No server of a later group is then left to say that its volumes have no sequencer."""
    lab.volume("create", "chip", group=2)
    assert no_alert_fires(lab, 'severity="critical"')
    lab.server(1, "kill")
    assert not no_alert_fires(lab, 'severity="critical"')
    lab.server(1, "start")
    lab.server(2, "kill")
    assert not no_alert_fires(lab, 'severity="critical"')


@pytest.mark.lab(servers=3)
def test_monitoring_notices_a_server_that_has_lost_its_vote(lab):
    """A server whose etcd member cannot run still follows the log, so it is neither down nor behind. But the cluster has no
    spare."""
    await_spare(lab.folder, 1)
    assert no_alert_fires(lab, 'severity=~"warning|critical"')
    lab.server(3, "stop")
    host, port = lab.server_config(3)["listen"].split(":")
    with socket.create_server((host, int(port) + 3)), server(lab.folder, 3):
        eventually(lambda: "keeps failing" in state(lab.folder, 3))
        await_spare(lab.folder, 0)
        time.sleep(2)
        assert not no_alert_fires(lab, 'severity=~"warning|critical"'), scrape(lab, 3, "health")


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
def test_a_share_that_fstab_mounts_read_only_is_not_written(lab):
    """An option is either obeyed or refused."""
    host = lab.shared_host("farm", policy="host;root")
    host.daemon("stop")
    mounted = local(f"AHEAD={BIN}/ahead {ROOT}/packaging/mount.aheadfs {host.folder}/client.toml {host.mount} -o ro,_netdev >/dev/null 2>&1",
                    status=None)
    try:
        if mounted.status == 0:
            assert local(f"ls {host.mount} && echo changed >{host.mount}/f", status=None).status != 0
    finally:
        local(f"umount {host.mount}", status=None)


@pytest.mark.parametrize("words, status", [("-o rw,noexec", 32), ("-o remount,ro", 32), ("-s -o sync", 32), ("-o typo", 32),
                                           ("-sf -o typo", 0), ("-fn -o rw,nosuid,nodev,_netdev,nofail,x-systemd.automount", 0)])
def test_no_option_of_an_fstab_line_is_dropped_without_a_word(tmp_path, words, status):
    done = local(f"AHEAD=/bin/false {ROOT}/packaging/mount.aheadfs client.toml {tmp_path} {words}", status=status)
    assert ("is not supported" in done.errors) == bool(status)


def test_renewed_credentials_are_used(lab):
    """A daemon runs for longer than its credentials last, and docs/operate/install.md renews them with `ahead user add` alone."""
    skew = lab.scratch / "skew"
    skew.symlink_to("0")
    lab.launcher = ["env", f"LD_PRELOAD={BIN}/ahead-skewed-clock.so", f"AHEAD_SKEW_LINK={skew}"]
    lab.server(1, "stop"), lab.server(1, "start")
    skewed, lab.launcher = lab.launcher, []
    ann = lab.client("ann", user="0:0", settings=HASTY)
    ann.plain("echo kept >f")
    ahead(f"user add {lab.folder} ann --ids 0:0 --days 3000 --out renewed", lab.scratch)
    shutil.copytree(lab.scratch / "renewed/credentials", ann.folder / "credentials", dirs_exist_ok=True)
    if "restart" in re.search(r"^\| Renew credentials.*", (ROOT / "docs/operate/install.md").read_text(), re.M)[0]:
        ann.daemon("stop"), ann.daemon("start")
    skew.unlink(), skew.symlink_to(str(1000 * 86400))
    lab.launcher = skewed
    lab.server(1, "stop"), lab.server(1, "start")
    lab.launcher = []
    seen = local(f"cat {ann.mount}/f 2>&1", status=None).output
    ann.daemon("stop"), ann.daemon("start")
    assert ann.plain("cat f").output == "kept\n"
    assert seen == "kept\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host needs root")
def test_a_shared_host_uses_renewed_credentials_for_old_and_new_users(lab):
    lab.client("centre", user="0:0").plain("chmod 755 .; echo kept >f")
    host = lab.shared_host("farm", policy="host;root", settings=HASTY)
    host.plain("cat f")
    old = int(local(f"openssl x509 -noout -serial -in {host.folder}/credentials/cert.pem").output.split("=")[1], 16)
    ahead(f"host add {lab.folder} farm --root --local-users --out renewed", lab.scratch)
    shutil.copytree(lab.scratch / "renewed/credentials", host.folder / "credentials", dirs_exist_ok=True)
    ahead(f"user revoke {lab.folder} {old} --unlisted")
    assert host.plain("cat f; setpriv --reuid=65534 --regid=65534 --clear-groups cat f").output == "kept\n" * 2
