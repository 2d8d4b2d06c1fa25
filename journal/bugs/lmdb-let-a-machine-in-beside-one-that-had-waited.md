# LMDB let a machine in beside one that had waited for the database

Bug: lmdb1
Found by: a tester of the mount's pages

**How it showed.** One machine had a database open, and two others waited for it. When it closed, both got in and made 30 commits each, with no error. The database then had 33 keys of 61, and 31 on the release before.
Two machines are enough if the first opens it again. In other runs a writer hung at the other machine's mutex.

**Cause.** Only LMDB's first opener locks after it has mapped the lock file, and so gets [a mark](a-lock-before-the-mapping-kept-no-machine-out.md). A later one inherits the mark from a neighbour on its machine, and one that has waited
for another machine has no neighbour. [Refusing the lock file's page](../seen-pages.md) is no help: the commits go to the other file by `pwrite`, and LMDB ignores what `close` returns.

**Fix.** A wait for a shared lock on byte 0 alone counts as mapped, if its descriptor can write and its file is called `lock.mdb` or ends in `-lock` (`wire/protocol/lmdb_locks.h`).
At first the mount did not keep the name of a file whose `open` it could not see, as under Yama, and three such runs in six failed.
The sequencer still refuses that wait after a mapper's loss. One of the release before does not, since it takes a marked lock for one that has a mapping.

**Other ways.** Without the name, any program that shares byte 0 would take turns between machines. The sequencer could mark those whom a marked lock has refused, but an opener may only ever meet the first one's exclusive lock, which has no mark.
The file's magic number may not be saved yet.

**Cost.** Another program that waits for just that lock, on a file with such a name, serves one machine at a time.

**Test.** `test_lmdb_keeps_a_database_to_the_machine_that_has_waited_for_it` and the next three in `tests/system/mmap/test_locks_beside_mappings.py`.
