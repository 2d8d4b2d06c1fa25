"""Each server has a configuration of its own, so two groups' may differ."""
import subprocess
import time

import pytest


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("other_grace", ["4s", "10m"])
def test_a_removed_file_stays_while_it_is_open_whatever_another_groups_grace(lab, other_grace):
    lab.volume("create", "tools", group=2)
    lab.server("all", "stop")
    for server, grace in (1, "4s"), (2, other_grace):
        config = lab.folder / f"server-{server}/server.toml"
        config.write_text(f'orphan_grace = "{grace}"\n' + config.read_text())
    lab.server("all", "start")
    ann = lab.client("ann")
    ann.plain("echo compiler > tools/cc")
    job = ann.start_plain("exec 3> scratch 4< scratch; rm scratch; echo one >&3; echo ready; read; echo two >&3; exec 3>&-; cat <&4",
                          stdin=subprocess.PIPE)
    assert job.read_line() == "ready\n"
    time.sleep(12)
    job.tell()
    assert job.finish().output == "one\ntwo\n"
