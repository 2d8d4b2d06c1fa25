# A job wrote through access mode 3

Bug: C13
Found by: a review of the journal's open ends

**How it showed.** A job could read, write and truncate a file of the share that it had opened with access mode 3. Linux allows none of those.

**Cause.** The runtime took "not write-only" for readable, and "not read-only" for writable.

**Fix.** It asks for the mode itself, or `O_RDWR`. The check of `readahead`'s arguments still lets mode 3 pass.

**Cost.** None.

**Test.** `test_a_job_can_neither_read_nor_write_through_access_mode_3`.
