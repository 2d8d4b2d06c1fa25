# A job's lock ends too early for its plain programs

Bug: tclient8. **Such a program still cannot release the lock.**
Found by: a tester of clients under faults

**How it showed.** A job unlocked while a plain program of it still had unsaved writes, and the next holder found a part of them. And after `flock 9; sudo start-a-daemon`, a
colleague got the lock when the job ended, though the daemon still had the descriptor.

**Cause.** The job's lock is in the job's stream. Its unlock waited for nothing on the mount, and a plain program is given a description of its own, without the lock.

**Fix.** The first went with [tclient1](a-fenced-job-wrote-through-the-mount.md). For the second, a process that ends keeps its hold on a locked description while the kernel's is still open somewhere, and the
supervisor stays for that long. It finds out by an epoll set, which takes no reference to its member and loses it at its last close. A locked folder is handed over as the very
description on which the kernel has the lock.

**Still open.** To the plain program, the lock on a file is somebody else's. The lock would have to pass from the job's stream to the mount's in one step, for which the protocol
has no message; giving it up and taking it again would let a colleague in between. Take it after the plain program has started: `sudo flock ...`.
Handing over the description [was tried](a-job-overwrote-its-plain-programs-write.md). The test of the release then passed, but only because the lock had already ended.

**Cost.** The supervisor looks every 50 ms while such a child lives, so the lock can end that much later than its last close.

**Test.** `tests/system/locks/test_locks_and_plain_programs.py`, whose last test is an expected failure.
