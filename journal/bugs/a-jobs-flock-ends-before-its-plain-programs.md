# A job's lock ends too early for its plain programs

Bug: tclient8. **Fixed only for their writes.**
Found by: a tester of clients under faults

**How it showed.** A job unlocked while a plain program of it still had unsaved writes, and the next holder found a part of them. And after `flock 9; sudo start-a-daemon`, a
colleague got the lock when the job ended, though the daemon still had the descriptor.

**Cause.** The job's lock is in the job's stream. Its unlock waited for nothing on the mount, and a plain program is given a description of its own, without the lock.

**Fix.** The first went with [tclient1](a-fenced-job-wrote-through-the-mount.md). The second has not been tried. The lock would have to pass from the job's stream to the mount's in one
step, for which the protocol has no message. Giving it up and taking it again would let a colleague in between. To keep it, take it after the plain program has started: `sudo flock ...`.

**Cost.** None.

**Test.** `tests/system/test_locks_and_plain_programs.py`, whose second test is an expected failure.
