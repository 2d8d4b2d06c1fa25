# A folder's lock outlasted its holder

Bug: cover7
Found by: a tester of the fixes to the mount

**How it showed.** After `flock lock touch file` had ended on one machine, `flock -n lock` on another was refused, five times of five at a round trip
of 80 ms. With a file it never was. The manual says that a release takes up to 0.1 s to be noticed, and the way to the servers comes on top.

**Cause.** By the code: The kernel does not wait for a folder's release, and nothing like `warn_of_last_close` precedes it.

**Fix.** None yet. Have a refused asker ask the holder's mount, as for a kept lock, and let that look at `/proc` again.

**Test.** `test_a_lock_is_free_for_a_colleague_once_its_holder_has_ended`, an expected failure.
