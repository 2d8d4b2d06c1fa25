# The table of volumes forgot renamings and deletions

Bug: upgrade2
Found by: a tester of upgrades

**How it showed.** While one group was still at 0.2.0, or after a command of that release, a deleted volume was listed as half made for good, and the
nightly backup failed.

**Cause.** 0.2.0 drops the members that it does not know, and keeps the table's version. A server of group 1 adopted such a copy, ignored the true row
of the same version, and its mover wrote the copy back.

**Fix.** The sequencer fills those members in from the present row at every write, and a server fills in its copy from any of the same version.
`namings` only ever rises, so a zero there tells that they were dropped. Refusing an old command was ruled out, since it may be `user revoke`. A table
that has already lost them is not mended.

**Cost.** None.

**Test.** `test_the_table_of_volumes_keeps_its_renamings_and_deletions`.

**Also looked at.** A group's `identity`, and the last reserved number, are restored in the same way.
