# Checking guesses

**Problem.** The sequencer must check 200,000 operations a second in one order, on data larger than memory, and nothing
of a failed batch may reach a disk.

**What the design proposed, and what was built instead.** It proposed a table of recent changes, as in FoundationDB's
resolver. That suits guesses that name a read position. Ours state a value, so the sequencer needs the value anyway, and
mutations need the rows to be planned. So there is one mechanism: a cache of rows (absent ones too) over RocksDB, with
an undo list for the batch in hand. A row written by an entry that has not committed cannot be evicted. The resolver was
not built, so there is no measurement against it.

**Entries hold rows, not mutations.** A follower then decides nothing, so a bug or a new version in the file rules
cannot make replicas differ, and it hashes nothing. The price is bytes: a small append logs its whole last block. Chunks
ride in the same entry, which removed a separate protocol for replicating them, and the race between that and
collection. One byte written to each of many blocks can outgrow an entry, so such a batch's chunks go ahead in entries
marked `continued`, and only its rows need be atomic.

**A verdict waits only for what it saw.** Each cached row remembers the entry that wrote it. A batch of guesses that
touches no uncommitted row is answered at once, ordered before the entries in flight.

**Batches without mutations are not logged**, which makes "exactly once" subtle: after a failover nobody remembers that
one passed, and its successor would be skipped. The other danger is a skipped batch sent again after a later one has
applied, which would look like a duplicate and be called passed. Both are closed by the two rules for clients in
[docs/protocol.md](../docs/internals/protocol.md), not by more server state.

**Inode numbers are guessable.** Checking only a file's own mode, as NFS does, would let anybody read a mode 644 file in
a mode 700 folder by counting. So a row lists the folders that hold its names, and every guess, mutation and fetch walks
up from there. That is about 4% of the sequencer's time in a profile. Two mistakes, both found by rereading: the list
first had an item for each link, which made 65,000 links in one folder quadratic; and a removed file that was kept open
became unreachable for all but its owner once its removed folder was collected. The hash of an unreadable file is hidden
as well, since it confirms a guess at the content. It is replaced by a hash that no chunk has: an empty one would have
read as zeros.
