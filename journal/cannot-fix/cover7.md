# A folder's lock can be refused just after its holder has ended

**What happens.** `flock DIR COMMAND` ends on one machine, and `flock -n DIR` on another fails, until the first one's daemon has told the servers. Nothing is lost, and a `flock` that waits is right.

**The way round.** Wait for the lock, or lock a file.

**Proof.**

1. The kernel sends no FLUSH for a folder, and does not wait for the answer to its RELEASEDIR. So the holder can close the folder and exit while its daemon is paused or cut off.
2. The servers and the colleague then see exactly what they would if the holder still held the lock.
3. In that second case the colleague must not get it. So it cannot get it in the first, before the holder's daemon has spoken or its `lock_lease` has run out.
4. The colleague's daemon hears nothing of `flock -n`, so it could wait for that only in the open, and would have to in every open of a folder that another machine has open.
   One closed laptop would then stop each colleague who opens that folder for `lock_lease`, whether or not anybody locks it.

So the choice is between this refusal and that wait. A file's lock is different because its `close` does wait for the daemon, which warns the servers first.

**Test.** `test_a_lock_is_free_for_a_colleague_once_its_holder_has_ended`, an expected failure.
