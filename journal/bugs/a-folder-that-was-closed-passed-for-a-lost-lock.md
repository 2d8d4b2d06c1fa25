# A folder that had just been closed passed for a lost lock

Found by: a record of two sites (seed 1, with unrelated bugs planted)

**How it showed.** A job that took no lock ended with "its locks were lost", a second after its daemon had been killed and replaced. Three jobs and a loop of `ahead sync` on one mount gave 12 such ends in 75 kills. Without `ahead sync` there was none in 72.

**Cause.** The mount claims the lock of any folder that is open, as `ahead sync` has the root, so the next daemon finds a note of a lost lock. It lists a caller's descriptors, and then reads `fdinfo` to see whether one of that folder really has a `flock`.
A rejoining job closes its descriptors of the dead mount at about that time. If one had gone between the two steps, the error counted as "locked".

**Wrong guesses.** The plain program beside it, which was taking locks, and the change of sites five seconds before.

**Fix.** The listing notes which descriptors are of folders, and one of those that has gone holds no lock. A file's descriptor counts as before, even if it has gone.

**Test.** `test_a_program_that_keeps_closing_a_folder_of_a_dead_mount_is_not_fenced`.
