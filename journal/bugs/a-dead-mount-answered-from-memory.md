# A dead mount answered from memory

Bug: none; three that a tester found
Found by: a tester of recorded histories under faults

**How it showed.** After a restart of the daemon, `fstat` of an inherited file missed the job's own `ftruncate`, so a record landed at the old size. An inherited folder gave `ENOTCONN`.
A job whose first guess failed after a restart had lost its working folder.

**Cause.** `fstat` took what the kernel remembers until the job had written output, but changes through a stand-in never reach the dead inode. Folders had no stand-in. The first checkpoint came before the working folder was noted,
so the rollback looked at it again, and found another device than the new mount's.

**Fix.** Only a descriptor of the living mount answers from memory. The job lists a dead folder itself, at the offset that the kernel still keeps. The working folder is noted before the checkpoint.

**Cost.** After a restart, each `fstat` of an inherited file asks the servers.

**Test.** `tests/system/restarts/test_descriptors_of_a_dead_mount.py`.
