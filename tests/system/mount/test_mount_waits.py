"""`ahead status` says which programs wait on the plain mount, for which file, and what would help."""
import os
import re
import subprocess

import pytest
from harness import ahead, eventually
from harness.rigs.host import ALICE, EVE, Login


def shows(client, pattern):
    return re.search(pattern, ahead(f"status {client.mount}", status=None).output)


def test_many_short_waits_are_summed_up_with_their_remedy(lab):
    lab.client("centre").plain("mkdir -p rtl/core; touch rtl/core/{1..5}.v")
    client = lab.client("vm", "20ms", settings=["clock_keeps_running = false"])
    client.plain("cd rtl/core; stat *.v; mkdir new")
    assert int(shows(client, r"waited +stat: .* for (\d+) looks, longest at /rtl/core/\d.v\n +\(without leases")[1]) >= 5
    assert shows(client, r"waited +mkdir: .* for 1 change at /rtl/core/new\n.*`ahead shell`")


def test_a_call_that_is_waiting_is_shown_with_its_cause(lab):
    centre, client = lab.client("centre"), lab.client("office")
    centre.start_plain("mkdir d; flock d/db sh -c 'echo; read line'", stdin=subprocess.PIPE).read_line()
    client.start_plain("exec flock d/db true")
    eventually(lambda: shows(client, r"waiting +flock: .* for 1 lock at /d/db\n +\(another program"))
    maker = client.start_plain("echo; read; exec mkdir new", stdin=subprocess.PIPE)
    maker.read_line(), client.link("--cut"), maker.tell()
    eventually(lambda: shows(client, r"waiting +(?!flock).* at /.*\n +\(the servers do not answer"))
    client.link("--heal")


@pytest.mark.skipif(os.geteuid() != 0, reason="a shared host's daemon needs root")
def test_a_user_of_a_shared_host_is_shown_only_her_own(lab):
    lab.client("centre", user="0:0").plain("chmod 1777 .")
    host = lab.shared_host("farm")
    host.link("--rtt", "20ms")
    Login(host, ALICE).plain("mkdir secret")
    assert "/secret" in Login(host, ALICE).plain("ahead status").output
    assert "secret" not in Login(host, EVE).plain("ahead status").output
