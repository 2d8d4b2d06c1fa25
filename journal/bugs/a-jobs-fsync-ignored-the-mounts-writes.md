# A job's fsync did not wait for the mount's writes

Bug: moves6
Found by: a tester of moves and copies

**How it showed.** A program on the mount wrote a copy while its servers were down. A job synced that file, got 0, and removed the original. The quota then refused the copy.

**Cause.** A job's `fsync` returns at once, since nothing that follows is saved before the job's own writes. That says nothing of anybody else's.

**Fix.** The call goes to the mount if that has unsaved writes to the file, or has lost some. Reads already asked the same filter.

**Cost.** A round trip for such a call, and for a false hit of the filter.

**Test.** `test_a_jobs_fsync_waits_for_what_others_on_its_machine_have_written`.
