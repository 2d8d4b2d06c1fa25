"""The places that a user gives to `ahead setup`, to client.toml and to `ahead status`."""
import os
from pathlib import Path

import pytest
from harness import BIN, Job, ahead, eventually, local
from harness.terminal import Terminal

pytestmark = pytest.mark.lab(leases=False)


def issue(lab, name):
    ahead(f"user add {lab.folder} {name} --ids $(id -u):$(id -g)", lab.scratch)
    return lab.scratch / name


def set_up(lab, name, status=0):
    local("mkdir -p bin; ln -sf /bin/true bin/loginctl; ln -sf /bin/true bin/systemctl", lab.scratch)
    return local(f"HOME=$PWD PATH=$PWD/bin {BIN}/ahead setup {name}", lab.scratch, status)


@pytest.mark.parametrize("settings", ["first-site.toml", "client.toml"])
def test_setup_keeps_a_key_whose_settings_have_another_name(lab, settings):
    key, place = (issue(lab, "first") / "credentials/key.pem").read_text(), lab.scratch / ".config/ahead"
    set_up(lab, "first")
    (place / "client.toml").rename(place / settings)
    issue(lab, "second"), set_up(lab, "second", None)
    is_kept = (place / "credentials/key.pem").read_text() == key
    assert is_kept


@pytest.mark.parametrize("run", ["second-run", "first-run"])
def test_setup_does_not_succeed_without_the_settings_that_it_was_given(lab, run):
    config = issue(lab, "ann") / "client.toml"
    if run == "second-run":
        set_up(lab, "ann")
    config.write_text(config.read_text() + "read_only = true\n")
    done = set_up(lab, "ann", None)
    assert "read_only" in (lab.scratch / ".config/ahead/client.toml").read_text() or (run == "second-run" and done.errors)


@pytest.mark.skipif(" hypervisor" not in Path("/proc/cpuinfo").read_text(), reason="only a virtual machine's user is asked")
@pytest.mark.parametrize("typed, setting", [("maybe\n Yes\n", "true"), ("\n", "false")])
def test_setup_asks_once_about_a_virtual_machines_clock(lab, typed, setting):
    issue(lab, "ann"), set_up(lab, "missing", 1)
    terminal = Terminal([f"{BIN}/ahead", "setup", "ann"], lab.scratch, {"HOME": str(lab.scratch), "PATH": f"{lab.scratch}/bin"})
    terminal.expect("[y/N]")
    terminal.type(typed, "is set up")
    assert os.waitpid(terminal.pid, 0)[1] == 0 and "0.1 s and not 13" in terminal.transcript
    assert set_up(lab, "ann").errors == ""
    assert (lab.scratch / ".config/ahead/client.toml").read_text().startswith(f"clock_keeps_running = {setting}\n")


def test_a_script_tells_setup_about_the_clock_and_changes_no_earlier_answer(lab):
    issue(lab, "ann")
    assert "yes or no" in set_up(lab, "ann --clock-keeps-running perhaps", 1).errors
    for _ in range(2):
        set_up(lab, "ann --clock-keeps-running yes")
    assert "other settings" in set_up(lab, "ann --clock-keeps-running no", 1).errors
    assert (lab.scratch / ".config/ahead/client.toml").read_text().startswith("clock_keeps_running = true\n")


@pytest.mark.skipif(os.geteuid() != 0, reason="its mounts must go with a namespace")
@pytest.mark.parametrize("folder", ["~/share/.cache", "~/.cache"], ids=["below", "beside"])
def test_a_daemon_whose_folder_is_below_its_mount_starts_or_says_why_not(lab, folder):
    config = issue(lab, "ann") / "client.toml"
    config.write_text(config.read_text().replace("~/.cache/ahead", folder))
    daemon = lab.adopt(Job(f"exec unshare --mount {BIN}/ahead client --config {config}", "/", env={"HOME": lab.scratch}))
    is_below = "share" in folder
    eventually(lambda: "mounted at" in daemon.errors or is_below and daemon.process.poll() == 1, 15 if is_below else 60)


@pytest.mark.parametrize("way", ["symlink", "direct"])
def test_status_finds_the_mount_in_a_home_that_is_a_symlink(lab, way):
    ann, home = lab.client("ann"), lab.scratch / "home"
    home.symlink_to(ann.folder)
    ahead(f"status {home if way == 'symlink' else ann.folder}/mnt")
