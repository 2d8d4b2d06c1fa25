# A flock outlasted its holder while another group was down

Bug: core12
Found by: a tester of the core

**How it showed.** While any program on a client waited for a group that was down, a colleague's `flock -n` in a healthy volume found a lock taken
whose holder had ended.

**Cause.** The last close warned the servers only if no volume at all was in trouble.

**Fix.** It asks about the file's own volume.

**Cost.** A lock on a mapped file checks the open files with one batch for each volume, all at once.

**Test.** `test_a_flock_is_free_once_its_holder_has_ended_while_another_group_is_down` in `tests/system/volumes/test_work_beside_a_group_down.py`.

**Elsewhere.** The same question made the mount leave a killed writer's bytes behind, stop writing mappings back, skip healthy files at a database's
lock, and start before a healthy volume's spool had been sent. Each now names its file. Two callers still ask about any volume, where that only makes
them careful: a move waits early, and a killed caller whose change has expired is let go.
