# A restart ends some jobs that have a writable mapping

Bug: map1
Found by: a review of the fix for mappings on a dead mount

**How it showed.** A colleague wrote a file while the daemon was away. A job that had it mapped for writing, with no stores, ended with 125.

**Cause.** The kernel cleans a page whose write-back has failed, so a clean page that differs from the file may be stale or may hold lost stores. The job cannot tell, and
[ends rather than guess](a-mapping-stayed-on-the-dead-mount.md). By reading, it also ends if the mapper is in `vfork`, or the new daemon stops during the move.

**Fix.** None yet. `msync` fails on a dead mount either way. Write-protecting the mapping after each write-back would tell which pages have been stored to.

**Test.** `test_a_job_with_a_writable_mapping_and_no_stores_outlasts_a_restart`.
