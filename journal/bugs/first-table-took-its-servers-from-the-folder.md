# The first table of volumes took its servers from a folder that was out of date

Bug: uops8
Found by: a tester of the operator's tools

**How it showed.** After a `cluster remove` by way of a server's folder, and a first `volume create`, every `group add` was refused, as if the cluster's folder were an old copy.
If the first volume was made with a copy that was indeed old, a `chmod` above it failed with `EBUSY` while a newer server led it.

**Cause.** The first table listed what was in `DIR/addresses` as group 1, and nothing corrected that until a server was added or removed.

**Fix.** It lists the group's membership, as its servers report it. A table that is wrong already is mended by the next `cluster add` or `remove` of that group, as before.

**Cost.** The first `volume create` or `group add` waits up to 2 s longer if a server does not answer.

**Test.** The two `test_the_first_volume_…` in `tests/system/cluster/test_membership.py`.
