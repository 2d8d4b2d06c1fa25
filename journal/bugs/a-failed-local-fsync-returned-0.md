# A failed local fsync returned 0

Bug: review4
Found by: a reviewer of the code

**How it showed.** A mover that removed an original only after a good `fsync` lost up to 16 of 60 files on a disk whose write-back failed.
Another thread's log, on a sound disk, got the errors.

**Cause.** The call was held. The kernel tells of such an error once, and told the supervisor, which kept it for the process's next `fsync`
of any file. Another thread took it, or a second rollback lost it.

**Fix.** The held `fsync` is deleted, in private folders too, where a failure ended the job. The call waits, gives up its checkpoint, and is
the kernel's. Keeping the error with the description until a confirmed call had taken it would have been one more imitation. A process with
nothing open already made the call itself, but kept its checkpoint, so a later wrong guess could go back to before it. `O_SYNC` and
`RWF_SYNC` go the same way.

**Cost.** A round trip for each local `fsync` after a guess.

**Test.** `test_failed_syncs.py`. An older test made only the supervisor's `fsync` fail, by a shim.
`test_every_way_to_sync_tells_of_a_failed_write_back` has its cases, on a disk that really fails.
