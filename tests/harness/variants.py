"""Decorators that run a test once more, on a lab of another kind."""
import pytest


def also(name, *marks):
    cases = pytest.mark.parametrize("variant", ["usual", pytest.param(name, marks=marks)])
    return lambda test: cases(pytest.mark.usefixtures("variant")(test))


# AHEAD_GROUP_DOWN=on runs any other test that way.
also_with_a_group_down = also("group down", pytest.mark.lab(group_down=True, leases=False))

# The FUSE protocol of RHEL 8. Before Linux 5.16 each close takes the kernel's lock on the file, the daemon's own too.
# The caller that it serves may hold that.
also_with_older_fuse = also("older FUSE", pytest.mark.lab(preload="older_fuse.c"), pytest.mark.unsanitized)
