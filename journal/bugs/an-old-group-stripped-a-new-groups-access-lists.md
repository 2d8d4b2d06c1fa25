# An old group stripped a new group's access lists

Bug: upgrade3
Found by: a tester of upgrades

**How it showed.** A job read a file of an upgraded group just after a colleague's edit, and wrote to a group of 0.2.0. Its client then showed the
file without its list, and `sed -i` removed the list on the servers.

**Cause.** The correction came by way of the old sequencer, which decoded and encoded it. The client cached the stripped inode, and the servers
confirm its bare version, as they must for old clients.

**Fix.** A client drops other volumes' inodes from the verdicts of a sequencer before version 10, the last to add to an inode, and fetches them. A
cache that already holds such an inode keeps it until the file changes.

**Cost.** A round trip for such a correction, until that group is upgraded.

**Test.** `test_a_job_that_writes_to_an_old_group_keeps_the_access_lists_of_a_new_one`.

**Also looked at.** The count of a file's holes was lost on the same path.
