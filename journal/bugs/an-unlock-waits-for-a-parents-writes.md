# A lock in a healthy volume stayed held because its holder's parent had written to a group that was down

Bug: remnt4
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A scheduler appended a line to its log in a volume whose group was down, and started a task. The task took a lock in a healthy volume, wrote
nothing, and closed the file. A colleague could not get the lock in ten seconds. If an unrelated process had logged the line, the lock passed on at once.

**Cause.** `HeldLocks::is_holder` calls every ancestor of the releaser a holder, though it never had the locked file open.
`Handles::drain_for_release` then waits for its writes without a bound, and would give the child their error.

**Fix.** An ancestor that can be seen not to have the locked file open is treated like a dead stranger: the release waits for its writes unless their volume is
down alone, and does not report their loss. Writes that were made under the lock are always awaited.

**Cost.** One more look at `/proc` for an ancestor with unsaved writes.

**Test.** `test_a_lock_passes_on_though_its_holders_parent_has_logged_to_a_group_that_is_down`, in
`tests/system/locks/test_unlocks_and_others_writes.py`.

**Wrong guesses.** None.
