"""What it costs others to tell a watcher that an executable file has been closed."""
import subprocess

import pytest
from harness.own_disks import needs_root
from harness.rigs.mount import await_line


@needs_root
@pytest.mark.parametrize("mode", [pytest.param("755", id="executable"), pytest.param("644", id="control")])
def test_a_mount_on_a_watched_file_outlasts_a_colleagues_write(lab, mode):
    """P53, P196."""
    ann, bob = lab.client("ann"), lab.client("bob")
    ann.plain(f"mkdir bin; echo shared | tee bin/tool >bin/later; chmod {mode} bin/*")
    (lab.scratch / "tool").write_text("own\n")
    script = f"mount --bind {lab.scratch}/tool bin/tool && echo mounted; read line; cat bin/tool"
    container = ann.start_plain(f"exec unshare --mount sh -c '{script}'", stdin=subprocess.PIPE)
    assert container.read_line() == "mounted\n"  # an open of the name would put off the news of its close
    watcher = ann.start_plain("exec timeout 100 inotifywait -m -e modify,close_write --format '%e %f' bin 2>&1")
    await_line(watcher, "Watches established.")
    bob.plain("echo more >>bin/tool")
    await_line(watcher, "MODIFY tool")
    bob.plain("echo more >>bin/later")
    await_line(watcher, "CLOSE_WRITE,CLOSE later")  # news comes in order
    container.tell("\n")
    assert container.read_line() == "own\n"
