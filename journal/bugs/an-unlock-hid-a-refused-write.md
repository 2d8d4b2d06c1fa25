# An unlock succeeded, and a read gave old bytes, after a refused write

Bug: disk9
Found by: a tester of full, slow and failing disks

**How it showed.** With the servers' disks nearly full, `lockf`, `pwrite` and the unlock all succeeded, and `pread` then gave the old bytes.
It was first seen in a record of clients' calls, as three lost words and a lost count, all under locks.

**Cause.** A release waited for its holder's writes, and never asked whether they had been saved. Nor did a read.

**Fix.** A call that releases or weakens a lock fails if a write under that lock, to any file, has been lost, or one that it has waited for.
An unlock is made all the same. A descriptor whose own writes were lost gives `EIO` for reads. Its mapping is spared where the kernel lets
us tell the two apart, since that would get `SIGBUS`.

**Cost.** None.

**What remains.** `fstat` shows the saved size without an error, since the kernel does not say whose it is.

**Test.** `test_a_descriptor_reads_back_its_write_or_gives_an_error`. Its write now [fails by
itself](a-script-went-on-after-a-write-to-a-full-share.md), so `test_an_unlock_and_a_read_fail_after_a_returned_write_has_been_refused`
fills the disk while one is on its way.
