# A server that had no descriptor left stopped

Bug: serverb5 (what c16 left)
Found by: a tester of the fix for c16

**How it showed.** A server whose limit on open files was lowered while it ran stopped with "Too many open files". With
a limit of 150, `ahead volume create` took a server's last descriptors at the ninth volume, and did not return.

**Cause.** A failure to write a file of the store or the cluster is fatal, whatever its reason, and nothing compared the
number of volumes with the limit.

**Fix.** In a server, opening a file or folder waits for a descriptor, and the log says so. That goes for RocksDB too. To the rest of the
system it is like a slow disk. `ahead volume create` first asks the group's servers, and refuses if one is near its limit.

The libraries that a volume starts cannot wait, so a volume is started only when 24 descriptors are free, beside those for the others that
are starting. Starting the etcd member takes none.

**Cost.** An added field in `VolumeStatus`, and one more question for each new volume.

**Test.** `test_a_server_outlasts_a_spell_without_descriptors` and those after it, in `test_server_descriptors.py`.
