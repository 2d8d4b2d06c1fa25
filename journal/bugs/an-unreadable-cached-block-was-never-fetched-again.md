# A cached block that could not be read was never fetched again

Bug: disk5
Found by: a tester of full, slow and failing disks

**How it showed.** One sector of a client's cache gave `EIO`. Every read of that part of the file on the mount then gave `ENOSPC`, with room to spare and the
servers up.

**Cause.** The chunk stayed in the index and its file had the right size, so each want was met at once.

**Fix.** A segment that has failed a read is evicted. A job reads segments itself, so the daemon reads the first block of a miss that it believes to be cached.

**Cost.** The rest of that segment is fetched again too.

**Test.** `test_a_block_that_the_cache_cannot_read_is_fetched_again`.

**Wrong guesses.** `cksum` seemed to be given a short file with no error. `md5sum` showed that the read does fail.
