# A killed job's $TMPDIR was recovered as `nobody`, and lost the only copy of a file

Bug: remnt7
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** On a shared host a job copied a file to its `$TMPDIR` and removed the original. The removal was saved, and the job was killed before it heard
so. The host then got credentials without that user. The folder was opened without the copy, and its redo log removed, so letting the user in again did not
help. It happens with or without a restart of the daemon.

**Cause.** The user's new client is `nobody` on the share. `Sessions::fence` answers 0 for a stream of another uid, just as for one that
has saved nothing, so `Recovery::catch_up` leaves the changes out.

**Fix.** The servers answer `EACCES` to a `FenceStream` for a stream whose row is another uid's. The recovery then fails for now and keeps the log. A stream
without a row has saved nothing, so that still gives 0. A job that rejoins asks the same question, but has already compared its uid with its new client's.

**Cost.** The folder gives `EIO` until the host acts for that user as it did before. A server of an earlier release still answers 0.

**Test.** `test_a_file_that_was_moved_to_tmpdir_outlasts_the_hosts_right_to_act_for_its_user`, in
`tests/system/local_disk/test_tmpdir_after_reissued_credentials.py`.

**Wrong guesses.** None.
