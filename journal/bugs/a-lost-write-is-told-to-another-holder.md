# An unlock reported a lost write to the wrong holder

Bug: remnt5
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** Two programs on one mount each locked a byte of one file. One wrote to another file, and a quota refused that after the write had returned.
The other, which had written nothing, unlocked first and got `EDQUOT`. The writer's unlock then succeeded.

**Cause.** A loss was kept by the locked file's stream, which all holders on a mount share, and was erased for whoever asked first.

**Fix.** A write under a lock carries its process and that one's ancestors, since the writer may have ended by the unlock. A release leaves a loss alone if
another holder is nearer in that line. A loss that is nobody's goes to the first who asks, so none goes untold.

**Cost.** A walk up `/proc` when another thread begins to write through a descriptor under a lock.

**Test.** `test_of_two_holders_the_one_whose_write_was_lost_is_told_at_its_unlock`.

**Wrong guesses.** We first took each parent from `/proc/PID/stat`. That waits for an `execve`, which may be waiting for the very page that is being written. `status` does not.
