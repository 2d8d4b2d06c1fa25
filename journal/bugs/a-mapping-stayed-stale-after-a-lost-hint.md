# A mapping stayed stale for good after one lost hint

Bug: mnt2
Found by: a tester of the mount

**How it showed.** A colleague changed a mapped file while the reader's client was reconnecting, or after moving it to a folder that this client had
never listed. The mapping never showed it.

**Cause.** `refresh_idle_readers` compared the kernel's pages only with the cache, which only hints kept up.

**Fix.** Each second it asks the servers for the inodes of all files that are open for reading, on one thread for each volume (`Client::refresh`).

**What was weighed.** A batch of guesses needs no new call. But a guess counts as a read and earns a lease, so an idle mapping would slow every
colleague's write. An ordinary fetch forgets what has gone out of reach, which would take the pages from under a running program.

**Cost.** One request a second for each volume in which a file is open.

**Test.** `test_a_mapping_that_stays_open_shows_a_colleagues_change`, and `test_unlistable_directories.py`, where no hint comes at all.
