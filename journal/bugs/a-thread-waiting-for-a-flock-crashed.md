# A thread that was waiting for a flock crashed at a hand-over

Bug: xlast2
Found by: a tester of the fixes to a job's locks

**How it showed.** One thread waited in `flock` on a local file, while a child handed that descriptor to a plain program. The process got `SIGSEGV`.

**Cause.** Another thread adopted the kernel's description meanwhile, so the waiter's own was gone when it tried again.

**Fix.** The call then starts over, and is the kernel's.

**Cost.** None.

**Test.** `test_a_thread_that_waits_for_a_flock_outlives_a_hand_over`.
