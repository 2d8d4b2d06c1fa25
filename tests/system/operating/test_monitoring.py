"""The alerting rules and the dashboard agree with Prometheus, and with what a server really exports."""
import json
import re
import urllib.request

import pytest
from harness import ROOT, ahead, eventually, local
from harness.rigs.order import metric

SHIPPED = ROOT / "packaging/monitoring"


def test_each_alert_fires_on_its_trouble_and_none_without():
    local(f"promtool check rules {SHIPPED}/alerts.yml && promtool test rules {ROOT}/tests/system/operating/alerts_test.yml")
    alerts = re.findall(r"alert: (\w+)", (SHIPPED / "alerts.yml").read_text())
    assert alerts == re.findall(r'alertname="(\w+)"', (ROOT / "tests/system/operating/alerts_test.yml").read_text())


@pytest.mark.lab(standby_rtt="0ms")
def test_the_dashboard_and_alerts_ask_for_what_a_server_exports(lab):
    queries = [target["expr"].replace("$__rate_interval", "5m").replace("$volume", ".*")
               for panel in json.loads((SHIPPED / "dashboard.json").read_text())["panels"] for target in panel.get("targets", ())]
    rules = [{"record": f"query{number}", "expr": query} for number, query in enumerate(queries)]
    (lab.scratch / "rules").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    local("promtool check rules rules", lab.scratch)

    root, user = lab.client("root", user="0:0"), lab.client("user", user="7001:7001")
    root.plain("chmod 777 .")
    user.plain("head -c 1000K /dev/zero >file")
    for words in "quota set DIR / 8MiB", "quota set DIR / 1MiB --each-user", "snapshot schedule DIR / daily --every 1d --keep 2":
        ahead(words.replace("DIR", str(lab.folder)))

    def exported():
        return urllib.request.urlopen(f"http://{lab.server_config(1)['metrics']}/metrics").read().decode()

    eventually(lambda: 'ahead_volume_snapshots{volume="0"} 1\n' in exported())
    text = exported()
    for name, value in ("used_bytes", 1024000), ("quota_bytes", 8 << 20), ("users_near_quota", 1), ("snapshot_overdue_seconds", 0):
        assert f'ahead_volume_{name}{{volume="0"}} {value}\n' in text
    wanted = set(re.findall(r"\bahead_\w+", " ".join(queries) + (SHIPPED / "alerts.yml").read_text()))
    assert wanted - set(re.findall(r"^ahead_\w+", text, re.M)) == set()
    (lab.scratch / "metrics").write_text(text)
    local("promtool check metrics <metrics", lab.scratch)


@pytest.mark.lab(servers=3)
def test_a_batch_counts_in_the_stage_that_the_alert_for_slow_answers_reads(lab):
    def counted():
        return sum(metric(lab, re.escape('stage_seconds_count{stage="whole"}'), server) for server in (1, 2, 3))

    engineer = lab.client("engineer")
    before = counted()
    engineer.run("mkdir made")
    assert counted() > before
