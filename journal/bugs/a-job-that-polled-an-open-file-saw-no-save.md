# A job that polled an open file never saw a colleague's save

Bug: vfs7
Found by: a tester of a job's files

**How it showed.** `pread` of a status file gave the old bytes for ever, in a folder of mode 0711 or after a restart of the servers.

**Cause.** A read guessed the content only if the cached version differed from the one that the descriptor had validated, and only a hint could change
the cache.

**Fix.** A descriptor's validation expires after a second.

**Cost.** A reading of the coarse clock for each read of the share, and a guess a second.

**Test.** `test_a_job_that_polls_an_open_file_sees_a_colleagues_save`.
