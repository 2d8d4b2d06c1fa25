# A commit that is cut short leaves bytes on a disk

Bug: B12
Found by: the promise check

**How it showed.** All servers were killed just as a job's large append was sent. The job was rolled back, and yet the append's bytes were
on a server's disk.

**Cause.** The batch's guesses had passed, so it was no longer speculative, and its record went to the disks. The crash came before etcd
named that record. The client sent the batch again, and by then a guess was wrong.

**Fix.** None is possible, since bytes must be on the disks before their commit, and a client that waits for every answer leaves the same.
The test shows that, and that they lie only in `cluster/parcels`, that neither root nor a backup can read them, and that they go when the
log is next trimmed. `./dev history` still reports such a value, marked B12, since it cannot tell which batches had passed.

**Cost.** None.

**Test.** `test_the_bytes_of_a_commit_that_was_cut_short_cannot_be_read_and_are_collected` in `test_cut_short_commits.py`. The test after it
is the expected failure.
