# A writable descriptor stayed stale after one missed hint

Bug: mnt19
Found by: a tester of the mount

**How it showed.** A colleague changed a file while a server restarted. `read` through an `O_RDWR` descriptor gave the old bytes for as long
as was tried.

**Cause.** Only a request for attributes made the check of each second, and the kernel sends none before a read that passes by the page
cache.

**Fix.** Such a read makes the check itself.

**Cost.** One small batch a second for each file that is being read so. Nobody waits for it unless the file is locked.

**Test.** `test_a_descriptor_that_reads_and_writes_sees_a_change_made_while_the_servers_were_away`.
