# A stopped daemon kept the lock of a folder that was only open

Found by: a tester who compared programs that only open a folder with the last release

**How it showed.** A program has a folder open, as by `exec 9<DIR`, and its daemon is stopped. A colleague's `flock` of that folder was still waiting after 40 s. In the last release it took 0.1 s.

**Cause.** The open had [claimed the lock](../folder-locks.md), and the servers keep a silent client's locks for `lock_lease`.

**Fix.** Once its writes are saved, a stopping daemon gives up each claim for which it can take the kernel's lock, as it does for a waiter. That gets 2 s of the stop's 5.
A folder that a program has locked stays claimed. So does any folder of a daemon that is killed or cut off, until `lock_lease` has passed.

**Still open (opener1).** If the opener loses the right to read the folder, its daemon can neither ask for waiters nor open the folder to take the kernel's lock. It keeps the claim until the folder is closed.
Opening that descriptor with every claim would cure it, but adds a walk of the path to each open. It was not built.

**Test.** `test_a_daemon_that_stops_frees_a_folder_that_is_only_open`, in `tests/system/locks/test_folder_locks.py`.
