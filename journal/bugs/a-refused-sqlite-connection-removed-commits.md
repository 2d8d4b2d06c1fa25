# An SQLite connection that had been refused removed commits as it closed

Bug: mount1
Found by: a developer who was fixing or testing that area

**How it showed.** No fault. A connection in WAL mode gave up on a database that another machine was using. The other
committed more, and closed. When the first closed too, those commits were gone. We found it by reading, while fixing
[m24](sqlite-lost-a-commit-with-its-lock.md).

**Cause.** The last connection to close locks the database, copies the log into it by the mapped index, and removes the
log. It takes no lock on the index for that, so its mapping still showed the index as of its refusal.

**Fix.** Once a lock on a mapped file has been refused, every lock that is granted on that client first brings the
mapping, and all that is open, up to date.

**Cost.** A round trip for each such lock, until one on the mapped file is granted or the file is closed.

**Test.** `test_a_connection_that_gave_up_on_another_machines_database_removes_no_commit_as_it_closes` in
`tests/system/mount/test_mount_saving.py`.
