# One failed read gave other chunks wrong bytes

Bug: store1

**How it showed.** Found by failing each read in turn: of chunks that were read together, some came back as a few wrong
bytes, and the store stayed sound.

**Cause.** After an error for one key, `MultiGet` of RocksDB before 9.2 leaves other keys with success and their blob's
address as their value. The store read the failed key again, successfully, and trusted the rest.

**Fix.** If any key of a `MultiGet` fails, all are read again one at a time.

**Cost.** None.

**Test.** `ChunksThatAreReadTogetherAreRightOrUnsound` in `tests/unit/store/failing_reads_test.cc`.
