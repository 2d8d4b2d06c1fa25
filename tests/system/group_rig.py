"""For tests with a group that is down."""
import pytest
from harness.outage import is_in_trouble  # noqa: F401

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2, leases=True)
