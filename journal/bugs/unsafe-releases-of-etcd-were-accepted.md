# Unsafe releases of etcd were accepted

Bug: etcd1
Found by: a reader of our libraries' sources

**How it showed.** Only by reading. etcd's change logs say that a lone voter can lose confirmed writes before 3.4.21 and 3.5.5, and its upgrade guide
asks for 3.5.26 before 3.6. No such release was run here.

**Cause.** The server checked only the minor version, and warned of three patch releases.

**Fix.** It refuses those, and the ones that cannot join past a dead name or speak only TLS 1.2, and names what to install. It notes which release its
member last ran, and refuses too long a step to 3.6; a member of our earlier releases has no note until it has run. A member is defragmented only if
the copy fits. The guards against a full etcd now also measure one that the operator runs, whose alarm is still theirs to lift. Not mended: 3.4.23 can
damage a member that receives a snapshot while it is defragmented. That is left to the checks that rebuild a damaged member.

**Cost.** An operator with such a release must upgrade etcd first.

**Test.** `test_an_etcd_that_is_too_old_or_too_new_is_refused_at_the_start`, and the test after it. Both use a stand-in that only claims the version.
The two guards have no test of their own.
