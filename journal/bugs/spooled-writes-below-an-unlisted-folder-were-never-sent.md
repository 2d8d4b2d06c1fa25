# Spooled writes below a folder of mode 0711 were never sent

Bug: rights2
Found by: a tester of rights

**How it showed.** After a killed daemon, a returned write to `home/ann/file` was set aside with a false reason, if `home` had mode 0711.

**Cause.** There a connection reaches an inode only by its name or a signed handle. The spool had only the number.

**Fix.** Each spool file has a record with the handles of the file and of the folders above it, which the link presents when it is refused.
A spool from 0.3.0 has none, and is sent as before.

**Other ways.** Spooling the path fails once a colleague has moved a folder on it.

**Cost.** One more record, and one question to the client's thread, for each batch of writes.

**Test.** `test_the_next_daemon_sends_what_was_written_below_a_folder_of_mode_711`, and `test_a_spool_from_an_earlier_release_is_sent`.
