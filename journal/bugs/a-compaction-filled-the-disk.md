# A compaction filled the disk

Bug: deps1
Found by: a reader of our libraries' sources

**How it showed.** A quarter of 750,000 small files were removed from a full server. The reserve went, and the server ended at each start.

**Cause.** A compaction wrote up to 1.6 GiB before it removed anything, and nothing asked whether that fitted.

**Fix.** Tables, levels and compactions are sized by the reserve, and RocksDB's own file manager, one for each disk, starts none that does not fit.
`max_compaction_bytes` alone does not bound a compaction from level 0. A real allowance cannot be used either, since a flush beyond it ends the store.
Near a full disk RocksDB no longer holds up writes for overdue compactions, or the removals that make room would hang.

**Cost.** Tables are 32 MiB and not 64, and the first level is half as large.

**Test.** `test_a_nearly_full_server_outlasts_the_removal_of_small_files`.
