"""A few ordinary tests again, while a group that they do not use is down. AHEAD_GROUP_DOWN=on runs any other that way."""
import pytest
import test_run
from harness import eventually
from harness.outage import is_in_trouble
from test_run import test_a_serial_script_runs_to_its_end_with_no_server  # noqa: F401

pytestmark = pytest.mark.lab(group_down=True, leases=False)


@pytest.mark.parametrize("lock", ["flock", "mapping"])
def test_a_lock_has_one_holder_across_clients(lab, lock):
    test_run.test_a_lock_has_one_holder_across_clients(lab, lock)


@pytest.mark.lab(group_down=False, servers=2, groups=2)
@pytest.mark.parametrize("cache", ["cold", "warm"])
@pytest.mark.parametrize("command, answer", [("ls site/tools", "cc"), ("stat -c %a site/tools", "750"),
                                             ("cat site/tools/cc", "text")])
def test_a_file_is_made_beside_a_volume_that_somebody_waits_for(lab, cache, command, answer):
    """P75. Linux holds a folder's lock during the first look-up of a name, so that must not wait for another volume."""
    ann, bob = lab.client("ann"), lab.client("bob")
    bob.plain("mkdir site"), lab.volume("create", "site/tools", group=2), bob.plain("cd site/tools; chmod 750 .; echo text >cc")
    if cache == "warm":
        ann.run(command)  # of which the kernel hears nothing
    lab.server(2, "kill")
    waiter = ann.start_plain(command)
    eventually(lambda: is_in_trouble(ann))
    ann.plain("touch new site/new", timeout=60)
    lab.server(2, "start")
    assert waiter.finish().output == answer + "\n"
