"""A few ordinary tests again, while a group that they do not use is down. AHEAD_GROUP_DOWN=on runs any other that way."""
import pytest
import test_run
from harness import eventually
from harness.outage import is_in_trouble
from operator_rig import ends_within
from test_run import test_a_serial_script_runs_to_its_end_with_no_server  # noqa: F401

pytestmark = pytest.mark.lab(group_down=True, leases=False)


@pytest.mark.parametrize("lock", ["flock", "mapping"])
def test_a_lock_has_one_holder_across_clients(lab, lock):
    test_run.test_a_lock_has_one_holder_across_clients(lab, lock)


@pytest.mark.known_bug("edge1")
@pytest.mark.lab(group_down=False, servers=2, groups=2)
def test_a_file_is_made_beside_a_volume_that_somebody_waits_for(lab):
    """P75. Linux holds a folder's lock during the first look-up of a name, and that of a volume's root waits for its group."""
    lab.volume("create", "tools", group=2)
    lab.server(2, "kill")
    ann = lab.client("ann")
    ann.start_plain("ls tools")
    eventually(lambda: is_in_trouble(ann))
    has_ended = ends_within(ann.start_plain("touch new"), 10)
    lab.server(2, "start")
    assert has_ended
