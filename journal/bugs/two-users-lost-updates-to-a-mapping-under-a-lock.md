# Two users of a host lost updates to a mapping that a lock guarded

Bug: hostb3
Found by: a tester of the fixes for shared hosts

**How it showed.** Alice and Bob took turns under `flock` at adding one to a counter in a shared mapping. They counted 1, 1, 2, 2.

**Cause.** Since s16 each user has pages of their own. Programs that are written for one machine call no `msync` before they unlock, and
often lock another file than the one that they map.

**Fix.** Whoever opens a file, or takes a lock on the mount, first has the other users' stores saved: to that file, or to all that they
have open. After a lock their own pages of those files are brought up to date. [Stores without such a lock](two-users-stores-to-one-page.md)
are another matter.

**Cost.** On a shared host, an open or a lock waits for those saves if another user has the file open for reading and writing, and that
user's pages are dropped.

**Test.** `test_users_hand_a_mapping_over_with_a_lock`.
