# A program that had unlocked its range still counted as a holder

Bug: mnt24
Found by: a tester of the mount

**How it showed.** A program locked one byte and unlocked it. After a restart of the daemon its write was set aside, and its children got
`EIO` for every change.

**Cause.** The mount forgot an owner only at an unlock of the whole file.

**Fix.** It keeps the ranges, by the rules that the servers use. The unlock that leaves an owner nothing is sent as one of the whole file,
since the link's own table of holders goes by that too.

**Cost.** A program that locks by range now writes the lock's note on local disk at each first lock, as others did.

**What remains.** Ranges that are taken over from a job count as the whole file.

**Test.** `test_a_program_that_has_released_its_lock_is_not_fenced_by_a_restart`.
