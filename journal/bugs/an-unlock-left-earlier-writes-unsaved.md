# An unlock did not save what was written before the lock

Bug: mnt21
Found by: a tester of the mount

**How it showed.** A program wrote a segment, and then announced it under a lock. The next holder found the announcement, and none of the
segment's 5,000,000 bytes.

**Cause.** A release waited only for batches that named its lock as a guard.

**Fix.** Each batch knows its writers. A release also waits for those of the releasing process and its ancestors, of whoever has the locked
file open or descends from one that has, and of writers that have ended or cannot be looked at. Only the last are passed over while their
volume alone is down.

**Other ways.** Waiting for every unsaved write of the mount is simpler. But each SQLite query would then wait behind a stranger's upload,
of up to 64 MiB.

**Cost.** A look at `/proc` for each other file that has unsaved writes at a release.

**Test.** `test_releasing_a_lock_saves_all_that_its_holder_has_written`, and
`test_closing_a_locked_file_saves_what_another_thread_wrote_before_the_lock`.
