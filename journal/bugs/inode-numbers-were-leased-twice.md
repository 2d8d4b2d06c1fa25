# Inode and stream numbers were leased twice

Bug: a3
Found by: the review that listed the bugs

**How it showed.** After a new founding of the first group, `fsync` succeeded for files in other volumes that never existed,
and a write landed in a colleague's file.

**Cause.** The root volume's counter had gone back. Other volumes took the new client's batches for repeats of the old
stream's.

**Fix.** A volume notes which session brought each lease, and refuses it from any other, so the client gets an error and
must be restarted. To make that rare, a server of the first group asks every volume for its highest lease when it starts,
which also covers a single server with an older disk, and a new founding skips 16,384 more. The numbers of changes to pinned
folders are skipped likewise, or the copies would ignore the next.

**Cost.** A new member in the row of a lease (version 8). A new founding uses up 0.2% of the share's numbers. A volume's
server reads its leases when it starts.

**Test.** `test_what_is_saved_after_a_new_founding_is_saved_and_spoils_no_other_file` and
`test_a_single_server_with_an_older_disk_spoils_nothing_in_other_groups` in `test_bootstrap_after_lost_disks.py`.
