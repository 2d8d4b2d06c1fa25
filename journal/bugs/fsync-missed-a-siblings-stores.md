# fsync and msync missed a sibling's stores

Bug: moves5
Found by: a tester of moves and copies

**How it showed.** A worker filled a mapped file, set a flag in shared memory, and computed on. Its parent synced the file and removed the original. After a kill the copy was all zeros.

**Cause.** Only the process that owned a leased mapping turned its stores into writes, at its next call. Neither sync recalled the lease.

**Fix.** [Leased mappings are gone](a-store-that-msync-had-saved-was-lost.md). The kernel syncs a file's pages whoever has stored to them, and the mount does so before `rename` and `link`, which had the same gap.

**Test.** `test_syncing_a_mapped_file_saves_a_siblings_stores`.
