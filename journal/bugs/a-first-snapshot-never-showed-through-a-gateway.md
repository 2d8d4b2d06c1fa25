# A volume's first snapshot never showed through a gateway

Bug: gateway5
Found by: a tester of the NFS gateway

**How it showed.** Whoever had looked for `.snapshot` before got `ENOENT` until somebody changed the root.

**Cause.** That name leaves the root's change time alone, and an NFS client goes by nothing else.

**Fix.** The gateway shows a volume's root with its content's version added to that time, in nanoseconds. That covers the last snapshot's deletion too.

**Cost.** None.

**Test.** `test_a_volumes_first_snapshot_changes_the_time_by_which_nfs_clients_keep_its_names`. `test_a_volumes_first_snapshot_shows_within_a_minute` needs a kernel
with NFS, and passes on Linux 6.1.
