# A cache file that had been cut short failed a job

Bug: known9
Found by: a review of the known issues

**How it showed.** A job that had the file open got `EIO` from later reads, and `SIGBUS` from a new mapping.

**Cause.** The runtime took a short read for an error, and mapped pages without asking whether the file still had them.

**Fix.** Both count as a miss, and so does `EIO`. The daemon then finds the file damaged, and fetches the bytes again.

**Cost.** An `lseek` for each piece of a mapping.

**What remains.** A cache file that is cut after it has been mapped gives `SIGBUS`, as any mapped file does.

**Test.** `test_a_cache_file_that_is_cut_short_costs_only_time`.
