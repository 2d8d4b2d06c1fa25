"""A few ordinary tests again, while a group that they do not use is down. AHEAD_GROUP_DOWN=on runs any other that way."""
import pytest
import test_run
from test_run import test_a_serial_script_runs_to_its_end_with_no_server  # noqa: F401

pytestmark = pytest.mark.lab(group_down=True, leases=False)


@pytest.mark.parametrize("lock", ["flock", "mapping"])
def test_a_lock_has_one_holder_across_clients(lab, lock):
    test_run.test_a_lock_has_one_holder_across_clients(lab, lock)
