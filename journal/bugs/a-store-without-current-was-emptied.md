# A store that had lost one small file was emptied

Bug: store2

**How it showed.** Found by reading: without its file `CURRENT`, a store refused to open once, and at the next start
opened empty and deleted all its tables.

**Cause.** RocksDB was told to create the database if it was missing, which it judges by that file alone.

**Fix.** It may create one only in a folder that has no tables or blobs.

**Cost.** None.

**Test.** `StoreTest.OneThatHasLostItsFileCurrentIsNotBegunAnew`.
