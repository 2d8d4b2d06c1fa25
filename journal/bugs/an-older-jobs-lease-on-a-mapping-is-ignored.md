# The mount ignores an older job's lease on a mapped file (open)

Bug: roll4
Found by: a tester of upgrades

**How it showed.** A job of 0.3.0 outlasted the upgrade of its daemon, and then mapped a file and kept storing to it. When another program mapped that file,
the job ended with 125 and "it is for the mount to do", in 14 tries of 16. Under a restarted daemon of 0.3.0 it did in none of 16.

**Cause.** From reading: such a job still leases the file. The mount's `open` no longer waits for that lease to be broken, so it closes the file to jobs before the lease's last stores have come.

**Fix.** An open for reading and writing waits for that lock again. That costs it one `fcntl`.

**Wrong guesses.** We expected stores to be lost silently, or SQLite to lose commits. Neither was seen.

**Test.** None any more: a daemon now [takes no such job back](an-older-job-hides-its-machines-closes.md).
