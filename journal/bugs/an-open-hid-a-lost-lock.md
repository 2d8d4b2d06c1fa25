# Opening a file again hid the loss of its lock

Bug: mnt25
Found by: a tester of the mount

**How it showed.** A script's `flock -s` was lost in an outage, and its `cat` then read the next holder's writes with no error.

**Cause.** Each open counted as the file's check for that second, though it asks nothing about locks.

**Fix.** An open no longer puts off the check of a locked file, and [a newer version is never shown
unchecked](a-fenced-reader-saw-the-next-holders-writes.md).

**Cost.** At most one round trip a second for a locked file that keeps being opened.

**Test.** `test_a_fenced_holder_that_opens_its_file_again_gets_an_error`.
