# A restart ends some jobs that have a writable mapping

Bug: map1
Found by: a review of the fix for mappings on a dead mount

**How it showed.** A colleague wrote a file while the daemon was away. A job that had it mapped for writing, with no stores, ended with 125.

**Cause.** The kernel cleans a page whose write-back has failed, so a clean page that differs from the file may be stale or may hold lost stores. The job cannot tell, and
[ends rather than guess](a-mapping-stayed-on-the-dead-mount.md). By reading, it also ends if the mapper is in `vfork`, or the new daemon stops during the move.

**Fix.** The daemon notes what each such page was given with, and what is on its way, in memory that its jobs keep (`wire/local/given_pages.h`). The job brings along just the bytes that differ from that,
and notes that it has, so that a second job with the same dead page does not bring them again over newer stores.

The rule that read `smaps` is gone. It copied a dirty page whole if the old cache knew the file's latest version, though the page might not have shown that yet.

**Cost.** A hash and a copy of each page that the kernel reads or writes back, of a file that is open for reading and writing. They take up to 128 MiB for each user.

**What remains.** The job ends if a colleague has changed the very bytes of its unsaved stores, since a mixture could be neither's value. The copies have room for 32 MiB of pages and the hashes for 16 GiB, and a page
can lose its place earlier. Without its copy, a colleague's change anywhere in a page with stores ends the job. Without its hash, it is as before. `vfork`, and a second stop during the move, are as above.

**Not built.** Write-protecting the mapping after each write-back, since the kernel writes back when it likes. A copy of every page on disk, which a scan of a large database would fill.

**Test.** `test_a_job_with_a_writable_mapping_and_no_stores_outlasts_a_restart`, `test_a_job_that_moves_late_does_not_bring_back_what_another_has_overwritten`, and the last two of `test_stores_to_mappings.py`.
