# A restart fails the setting of a mapped file's time

Bug: audit5
Found by: a tester of the core

**How it showed.** A job called `futimens` on a file that it had mapped. It got `ECONNABORTED` when the daemon was killed, and `EIO` when it was stopped.
`syncfs` beside unsaved stores failed too. Release 0.3.0 outlasts both.

**Cause.** By reading: `mutate()` leaves a new time for a mapped file to the mount, and nothing repeats that call.

**Fix.** None yet.

**Test.** `test_a_new_time_for_a_mapped_file_outlasts_a_restart`.

**Wrong guesses.** None.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
