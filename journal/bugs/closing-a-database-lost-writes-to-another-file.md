# Closing a database lost the same program's writes to another file

Bug: mnt1
Found by: a tester of the mount

**How it showed.** One thread kept a log while another opened a SQLite database, read a row and closed it. Within three queries a write that
had returned was thrown away, and the log gave `EIO` for good. There was no fault and no colleague.

**Cause.** A holder's writes to other files name the lock's stream as a guard. The unlock waited for those that existed when it began, but
writes made during that wait got the guard too. Under a kept lock the close then ended the stream at once, and the servers take a guard that
has ended for a lost lock.

**Fix.** A guard now ends when the release of the file's last lock begins, and a write's guards are settled at the moment that it is taken,
under the lock that the release's wait needs too. So no returned write names a lock that has been released. A kept lock is given back by an
unlock, and its stream is used again, so a `mkdir` that is on its way does not meet an ended stream either.

**Other ways.** Fencing only the locked file, as NFS does, would need no look at `/proc`. But `flock lock make` would then go on writing
after its lock was lost, which we promise that it does not. The kernel does not say who counts on a lock, so the mount still takes everybody
who has the file open, and their children. Taking too many now costs something only if the lock is really lost. Only keeping the stream
alive was not enough: it can lapse with the kept lock in an outage, or be lost by the next file that uses it.

**Cost.** A small batch in place of the end of a stream, for which nobody waits.

**Elsewhere.** A first lock that is taken back after a failure did not wait for guarded writes at all. It now goes the same way as any
release. Jobs' batches drop released guards already.

**Test.** `test_closing_a_database_loses_no_write_to_another_file`, and
`test_closing_a_database_fails_no_other_threads_change_in_another_volume` for calls other than writes.
