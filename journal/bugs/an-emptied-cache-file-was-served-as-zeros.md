# A cache file that had been emptied was served as zeros

Bug: m13
Found by: the review that listed the bugs

**How it showed.** The cache's files were truncated while the daemon ran. A file that had been cached then read as zeros.

**Cause.** The next chunk was written at the descriptor's old offset, which gave the file its expected size again, with a
hole.

**Fix.** The growing segment's size is checked before and after each append, and it is evicted if that is wrong.

**Cost.** Two system calls for each append.

**Test.** `test_a_cache_file_that_was_emptied_is_not_served_as_zeros`.
