# A waiter for a folder's lock stopped its neighbours

Bug: cover6
Found by: a tester of the fixes to the mount

**How it showed.** A script opened a folder, a colleague locked it, and the script ran `flock 9; echo text >out`. An unrelated `touch` and `ls` beside
`out` then hung while the colleague held the lock. In one run `timeout -s KILL 5` had not ended them after 15 s. The account of known14 names this as
a cost, but the manual does not.

**Cause.** By the code: `FolderLocks::confirm_for` waits inside a request for which the kernel holds the lock of `out`'s folder. Others wait for that
in the kernel.

**Fix.** None. These were weighed, and not built:

- `ESTALE`, and a wait in the second walk. For `>out` in the working folder, the kernel takes that folder's lock before its first request, in either
  walk. A second `ESTALE` reaches the program.
- Answering the look-up at once would show what the colleague is changing, and the `create` that follows holds the same lock.
- An error would fail a script whose `flock` has succeeded.

The fix of known14 stays: without it, two machines hold the lock at once and lose updates.

**Test.** `test_a_waiter_for_a_colleagues_lock_holds_up_no_other_program`, an expected failure.

**Since then.** The lock is [claimed at the folder's open](../folder-locks.md), so any wait is inside `flock`, and no request or job waits for it.
