"""A client whose configuration lists only group 1 learns of the others."""
import ast
import re
import subprocess

import pytest
from harness.rigs.operator import ends_within


@pytest.mark.lab(servers=2, groups=2)
@pytest.mark.parametrize("listed", [1, 2], ids=["discovered", "control"])
def test_a_further_volume_of_a_group_that_is_in_use_is_found_while_group_1_is_down(lab, listed):
    """P75: a new link begins with the configured servers and the root's sequencer, not with those that other links found."""
    lab.volume("create", "projects", group=2)
    ann = lab.client("ann", "20ms")
    config = next(ann.folder.glob("*.toml"))
    ann.daemon("stop")
    text = config.read_text().replace("discover_servers = false", "")
    config.write_text(re.sub(r"(?m)(?<=^servers = ).*", lambda was: repr(ast.literal_eval(was[0])[:listed]), text))
    ann.daemon("start")
    lab.client("bob").plain("mkdir -p projects/chip/rtl")  # Ann has not seen it, so she opens no link ahead of time
    worker = ann.start_plain(": >begun; echo; read; touch chip/rtl/cpu/file", cwd="projects", stdin=subprocess.PIPE)
    worker.read_line()
    lab.volume("create", "projects/chip/rtl/cpu", group=2)
    lab.server(1, "kill"), worker.tell()
    has_ended = ends_within(worker, 30)
    lab.server(1, "start"), worker.finish()
    assert has_ended, "it ended only when group 1 was back"
