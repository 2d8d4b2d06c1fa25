# A cached block that cannot be read is never fetched again

Bug: disk5
Found by: a tester of full, slow and failing disks

**How it showed.** One sector of a client's cache gives `EIO`. Every read of that part of the file on the mount then gives `ENOSPC`, with room to spare and the
servers up, and nothing is fetched. A clean restart of the daemon does not help. With the cache's whole file system shut down, a job got `EIO`
for a cached file.

**Cause.** Read, not confirmed. `Segments::read` returns false and the chunk stays in the index, so each want is met at once. `read_piece` gives up with
"the cache keeps losing what it fetches". It is akin to a truncated cache file, but here the size is right, so `Segments::check` passes.

**Fix.** None yet. Evict a segment whose read fails, and let a job report such a segment to the daemon.

**Test.** `test_a_block_that_the_cache_cannot_read_is_fetched_again`, in
`tests/system/test_unreadable_cache.py`.

**Wrong guesses.** `cksum` seemed to be given a short file with no error. `md5sum` showed that the read does fail.
