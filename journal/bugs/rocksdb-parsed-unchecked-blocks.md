# RocksDB parsed blocks that nobody had checked

Bug: the abort on `num_buckets_ > 0`
Found by: the recorder, with corrupt reads

**How it showed.** A server that was opening a copied store aborted in `data_block_hash_index.cc`. Debian builds RocksDB with its
assertions, and the top bit of a block's last word says that the block has a hash index.

**Cause.** Two reads reached the parser unchecked, and a test that flips each byte of each read gives that very message for both.

1. We suspected our own: after a damaged blob, a scan looked for its key without checksums.
2. The one in the record is more likely RocksDB's, since the lines before it are about tables being opened. `ReadTablePropertiesHelper` parses
   a table's properties first and verifies them afterwards, whatever the options say, because an ingested file may have a changed field there.

Neither could give a wrong answer: the key was checked by a second scan, and the properties by their checksum.

**Fix.** The key now comes from `GetAllKeyVersions`, which verifies tables and reads no blobs, so no read of ours goes without checksums.
The footer, the list of meta blocks and the properties of each table are read once and checked below RocksDB (`checked_tables.h`), which gets that copy.
Reading twice and comparing would not have caught a bit that is flipped on the disk. Checking and then letting RocksDB read again would not have caught a bad read.

**Wrong guesses.** The first test passed on the old code: RocksDB opens tables on threads of its own, and the fault was planted only on the test's.
That is also why the older tests of failing reads never met it. And we expected a footer that names no checksum to turn checking off, but RocksDB then wants zeros there.

**Cost.** One read of 16 KiB in place of three small ones for each table that is opened, and about 1 KiB of memory while it is open.

**Test.** `UncheckedBytes` in `tests/unit/store/failing_reads_test.cc`.
