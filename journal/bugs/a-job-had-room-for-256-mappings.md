# A job had room for 256 mappings on the mount

Bug: stress2
Found by: a tester of limits and cliffs

**How it showed.** The 257th gave `ENFILE`, or ended the job. So did 300 processes that mapped one file.

**Cause.** The files that go through the mount were listed in a fixed array, once for each process.

**Fix.** A hash table on the job's heap, with a count for each file. This had to come with [the end of leases](a-store-that-msync-had-saved-was-lost.md), which sends every shared mapping there.

**Cost.** The table is asked without the lock, and may say yes without cause. With 1,000 files mapped, 3% of the others go through the mount too.

**Test.** The first three in `test_many_mappings.py`.
