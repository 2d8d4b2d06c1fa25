# A suspended job read another file's bytes after its client restarted

Bug: x5
Found by: the review that listed the bugs

**How it showed.** A job that had been stopped while its daemon was killed and started again printed the bytes of another
file.

**Cause.** Jobs open the cache's segments by number, under the index that they mapped at their start, and a new daemon uses
the same numbers again.

**Fix.** Jobs reach the folder through a symlink with a random name, which the next daemon renames before it makes any
segment. Counting on from the last number would not do, since the cache may be deleted at any time.

**Cost.** One more step in the path when a job opens a segment.

**Test.** `test_a_job_that_was_suspended_while_its_client_restarted_prints_no_other_files_bytes` in
`test_cache_identity.py`.
