# A store with a flipped bit passed for an older one

Bug: deps5
Found by: a reader of our libraries' sources

**How it showed.** A group was founded again on its one surviving store, and served it as it had been a flush earlier.

**Cause.** RocksDB takes a MANIFEST record whose length reaches beyond the file for a torn tail, and opens without it.

**Fix.** Each flush raises a mark beside the store, of the kind that a single server's log has. The store is compared with it while opened only for
reading, because RocksDB deletes the tables that it has forgotten. A single server does not refuse such a store: its log either fills the gap or says
what is missing. A store that an earlier release closed has no mark until its next start.

**Cost.** One synced write for each flush, one descriptor for each volume, and in a cluster a second opening of each store.

**Test.** `test_a_store_whose_manifest_has_a_flipped_bit_does_not_pass_for_an_older_one`.
