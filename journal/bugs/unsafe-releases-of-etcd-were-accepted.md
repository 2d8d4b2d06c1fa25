# Unsafe releases of etcd were accepted

Bug: etcd1
Found by: a reader of our libraries' sources

**How it showed.** Only by reading. etcd's change logs say that a lone voter can lose confirmed writes before 3.4.21 and 3.5.5, and its upgrade guide
asks for 3.5.26 before 3.6. No such release was run here.

**Cause.** The server checked only the minor version, and warned of three patch releases.

**Fix.** It refuses those, and the ones that cannot join past a dead name or speak only TLS 1.2, and names what to install. It notes which release its
member last ran, and refuses too long a step to 3.6; a member of our earlier releases has no note until it has run. A member is defragmented only if
the copy fits. The guards against a full etcd now also measure one that the operator runs, whose alarm is still theirs to lift.
A server also asks the members of such an etcd for their versions as it starts, and refuses the same old ones.

Before 3.4.38, 3.5.23 and 3.6.5, a snapshot that arrives during a defragmentation can damage the member (etcd's pull 20659). Debian 12 has 3.4.23, so those
are not refused, but never defragmented. Before 3.5.37 and 3.6.18 etcd does not sync the folder after it renames the copy, so the server does.

A new member compares every member's address with every other, and keeps looking up a lapsed name for 30 s (`ValidateClusterAndAssignIDs`). The server ended it after 8 s, and then 16.
It now allows those 30 s more if any server has a name.

**Cost.** An operator with such a release must upgrade etcd first. With 3.4.23 the file keeps the size that a long outage gave it, at most about 6 GiB, and its free pages are used again.
A new member that hangs among named servers is restarted 30 s later.

**Test.** `test_an_etcd_that_is_too_old_or_too_new_is_refused_at_the_start`, and the test after it. Both use a stand-in that only claims the version.
So does `test_an_outside_etcd_that_can_lose_confirmed_writes_is_refused`. `etcd_release_test.cc` has the releases that are defragmented.
The two guards, the sync and the 30 s have no test of their own.
