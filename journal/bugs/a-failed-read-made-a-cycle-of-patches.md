# A failed read made a cycle of patches

Bug: u1
Found by: the review that listed the bugs

**How it showed.** After one EIO, a write that restored a block's earlier bytes was confirmed, and the file's content
was gone.

**Cause.** `ChunkWriter::chain_of` gave the same answer for a failed read as for an absent chunk, so the live patch was
overwritten with one that lay on top of itself.

**Fix.** It tells the two apart. After a failed read the chunk is written whole, which is right whether or not it was
there.

**Cost.** None.

**Test.** `test_failed_reads.py`; `AWriteThatIsTakenBackDestroysNothing` in `tests/unit/store/failing_reads_test.cc`.
