# A long write to a set-user-id file counts twice

Bug: recheck3
Found by: a tester of the fixes

**How it showed.** A job wrote 100,000 bytes to a set-user-id file, and a colleague then closed that file by `chmod`. The job's `access` still said that it could be read.
With no colleague, the job was rolled back four times. A write of 100 bytes showed neither.

**Cause.** `write_share` recorded each part of 64 KiB with the same plan, so the job added one to `access_version` for each. The servers add one in all, and the `chmod` takes the next number.

**Fix.** Only the first part counts. An append to an inherited log has the same loop, but already waits if it would clear a bit.

**Cost.** None.

**Wrong guesses.** Two tests that told the job of the `chmod`, by its input or by a local file, passed without the fix.

**Test.** `tests/system/files/test_long_writes_to_set_user_id_files.py`.
