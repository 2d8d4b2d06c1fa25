# A job's read-only mapping missed a later mapper's stores

Bug: vfs13
Found by: a tester of a job's file calls

**How it showed.** A program on the mount stored to a file and told a job so. The job's shared mapping showed the old bytes for up to a second.

**Cause.** A mapping from a read-only descriptor was a private copy. It was compared with its file after the job's own writes, and otherwise once a second.

**Fix.** [Leased mappings are gone](a-store-that-msync-had-saved-was-lost.md). Those copies went with them. Having a mapper's `open` break the copy would have left the same gap for `write`.

**Cost.** A reader with such a mapping waits at every guess, as a JVM does whose own installation is on the share. Private mappings, which compilers and the loader make, are as before.

**Test.** `test_a_jobs_read_only_mapping_shows_the_stores_of_a_later_mapper`.
