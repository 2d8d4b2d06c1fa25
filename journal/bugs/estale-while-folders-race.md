# A call on the mount gave ESTALE while folders were being moved

Bug: mount2 (open)

**How it showed.** Six programs on two clients made, moved and removed the same folders, and one `rmdir` failed with `ESTALE`,
which a local disk never gives. It showed in 6 of about 110 runs of 9,000 calls, and in none of 100 at 6784f15.

**Cause.** Not found, but very likely one of the fixes since that commit. The kernel walks a path again only once after
`ESTALE`. The fixes of m20 and p1 both give that error in more cases.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_racing_clients_get_only_the_errors_of_a_local_disk` in `tests/system/test_mount_sharing.py`, which is an
expected failure when it meets this error, and still fails on any other.
