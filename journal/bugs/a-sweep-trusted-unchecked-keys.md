# A sweep erased content on the strength of unchecked keys

Bug: u2
Found by: the review that listed the bugs

**How it showed.** One flipped bit in a key made a sweep erase half of 400 files, for good.

**Cause.** Chunks and patches were scanned without checksums, so that a damaged blob would not end the scan. That left
their keys unchecked too, and the iterator skips all keys up to one that sorts too high. The sweep's own marks were read
back from the disk without a checksum as well, and it never noticed a chunk that was missing.

**Fix.** Every scan verifies. When a blob ends one, the key is found without checksums, a verified scan shows that no
key comes before it, and the chunk is mended. Marks have checksums. The sweep counts the live chunks that it finds, and
mends those that are missing.

**Cost.** A sweep also computes each blob's CRC, and keeps half as many marks again. A single server that lacks a chunk
now stops at its next sweep, as it did for a damaged one.

**Test.** `test_failed_reads.py`; `ASweepErasesNothingThatIsLive` and `ASweepsMarksHoldEverythingThatWasAdded` in
`tests/unit/store/failing_reads_test.cc`; `ASweepMends...` in `store_test.cc`.
