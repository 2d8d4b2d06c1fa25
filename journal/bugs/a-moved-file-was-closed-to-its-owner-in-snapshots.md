# A moved file was closed to its owner in snapshots

Bug: rights11
Found by: a tester of rights

**How it showed.** A user moved a file into a new home, below a folder of mode 0711. Every older snapshot of it gave `EACCES`.

**Cause.** `Reach::is_open_today` took a name in such a folder as known only if the snapshot showed it.

**Fix.** It also accepts what the live tree does: that the user has given the name, or holds a handle for it.

**Cost.** None.

**Test.** `test_a_user_reads_their_own_file_in_a_snapshot_after_moving_it_to_a_new_home`.
