# A new client gets inode numbers from a lost time (open)

Bug: check4b

Found by: a tester of the fixes to the servers

**How it showed.** After group 1 had gone back to an old disk, a client that was started afterwards got `EIO` in another group's
volume, with a message to restart it.

**Cause.** Not traced. The root volume seems to lease numbers again before it has heard that the other group has seen them.

**Fix.** None tried.

**Cost.** None.

**Test.** The cases `first` in `tests/system/test_tables_of_lost_times.py`, which are expected failures.
