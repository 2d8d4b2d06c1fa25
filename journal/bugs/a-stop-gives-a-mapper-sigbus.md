# A stop of the daemon gives a mapper SIGBUS

Bug: audit1
Found by: a tester of the core

**How it showed.** A job was reading a cold file through a read-only shared mapping, on a healthy link. The daemon was stopped and started, and the program died of `SIGBUS`.
After a kill of the daemon that happened only now and then. Release 0.3.0 outlasts both.

**Cause.** By reading: a stopping daemon fails the read of the page before the supervisor has told the mapper to stand still. Nothing catches that `SIGBUS`.

**Fix.** None yet.

**Test.** `tests/system/mmap/test_page_faults_through_faults.py`.

**Wrong guesses.** None.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
