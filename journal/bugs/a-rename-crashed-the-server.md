# One rename crashed the server

Bug: s2
Found by: the review that listed the bugs

**How it showed.** A late rename out of the snapshot's view of a folder above a volume ended the server with SIGSEGV.

**Cause.** To find files that are published late, the sequencer looks ahead at a batch's renames. It did so with the
transaction's own look-up, which assumes that the folder exists and may be searched, and which notes that the user knows
the name. A folder above a volume has a name in a snapshot, and no inode.

**Fix.** The look ahead reads the name's row and nothing else, within the batch's budget. What it finds only affects the
times of a batch whose rename then passes the usual checks.

**Cost.** None.

**Test.** `ARenameOutOfAGhostInASnapshotStopsNoServer` in `tests/hostile`.
