# A job's statfs failed in a restart or a long outage

Bug: down11 (open)
Found by: a tester of the core

**How it showed.** In a record under faults, a job's `statfs` gave `ECONNABORTED` as its daemon was killed on a cut link. Alone, `fstatfs` does so
too, and gives `EIO` once an outage outlasts the client's `patience`.

**Cause.** By reading: the runtime's `statfs` waits for the job's steps to be confirmed, then makes the call on the mount, and hands its error to the
program. With nothing to confirm, as under a lease or by descriptor, it meets the fault there.

**Fix.** It was ended with the same fault of a job's reads of extended attributes: both now wait for the next daemon, and out an outage.

**Cost.** None.

**Test.** `tests/system/restarts/test_free_space_through_faults.py`.

**Wrong guesses.** That only a later volume had it. The root volume has it too.
