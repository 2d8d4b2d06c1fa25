# A restart of the daemon rolled back a background process

Bug: down10 (open)
Found by: a tester of the core

**How it showed.** The check of histories (harsh, seed 91404) found a bystander rolled back, in a job that said "a background process lost its
daemon". Alone, a process that has outlived its command and has an unsaved change goes back at a restart of the daemon. While its command runs it does
not.

**Cause.** By reading: once any process of the job has taken an exit hold, `DyingProcesses::blame_the_dead` blames every process with a checkpoint
after a restart, even if none was killed. A hold is also taken whenever the job has paused its dating.

**Narrowed.** If nobody was killed, only the processes that had a hold now go back, with their ended children. The others had none before the restart either: their changes have dates, or `ahead run` answers for them.
Nor do the holders, if the command is running and every unsaved change has a date.
So one large writer or one polled file no longer costs an `ahead shell` all its unconfirmed work at every later restart.

**Fix.** None yet for the holders themselves. Let living processes take their holds again before the fence is lifted, and blame only those that have died.

**A try that failed.** The fence stayed for up to 5 s, until each process with unsaved changes had the new daemon's ticket, and nobody went back if all had.
The test's process has a relay, which needs a hold too, and the try had no word of that. The note that the relay sends after it has
taken one could serve. By reading, `wait_until_committed` renews no hold either, so a process in `fsync` must be made to.

**Test.** `tests/system/restarts/test_bystanders_at_a_restart.py`.

**Wrong guesses.** That an earlier process of 400 MiB would have taken a hold. That job was not rolled back. It does take one, but only if the job knows that the servers have room, which a daemon's first job learns late.
