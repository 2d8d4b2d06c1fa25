# A lost lock fences all of its user's programs on a gateway

Bug: kernel3
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** One program holds a shared lock through the gateway, which is cut off for longer than `lock_lease`. Afterwards a new program of the same user gets `EIO` both for a new lock on that file and for a plain read. Another user's gets neither.

**Cause.** `OpenFiles::add_owner` joins a new owner to its user's stream even if that has ended, and `locks_of` guards every read and write of the user with it. By reading, that holds on every NFS machine, until the first holder closes the file, and root on all of them is one user.

**Fix.** None yet. A read or write does not say whose lock it relies on, so lifting the fence for the newcomer would lift it for the holder. Have the NFS server revoke the holder's machine's state instead, and say in nfs.md what remains. Mind gateway1, which needs the fence to be wide.

**Test.** `test_a_lost_lock_keeps_nobody_but_its_holder_from_the_file` in `tests/system/mount/test_gateway_rivals.py`.
