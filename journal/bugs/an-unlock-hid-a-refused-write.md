# An unlock succeeds, and a read gives old bytes, after a refused write

Bug: disk9
Found by: a tester of full, slow and failing disks

**How it showed.** On the plain mount, with the servers' disks nearly full: `lockf`, `pwrite` and the unlock all succeed, and `pread` on that descriptor then gives
the old bytes. A program that keeps the file open hears nothing until its next write, `fsync` or `close`, and the next holder works on the old value.
It was first seen in a record of clients' calls while the disks were filled and freed: three lost words and a lost count, all under locks, and a
file that was shorter than its only writer had just made it.

**Cause.** Read, not confirmed. `OpenInode::unlock` and `lock` call `drain()` and never ask whether those writes were saved. `read_bytes` and the attributes
never call `Handle::report_loss`.

**Fix.** None yet. Let a descriptor that has lost writes fail its reads, and report the loss from the call that releases or weakens a lock, after releasing it.
The same goes for writes to other files that the lock guards.

**Test.** `test_a_descriptor_reads_back_its_write_or_gives_an_error`, in
`tests/system/test_writes_to_a_full_share.py`.
