"""For tests with a group that is down."""
import pytest

TWO_SINGLE_SERVERS = pytest.mark.lab(servers=2, groups=2, leases=True)
