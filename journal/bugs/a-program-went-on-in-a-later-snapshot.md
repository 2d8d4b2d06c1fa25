# A program in a deleted snapshot went on in a later one

Bug: u6
Found by: the review that listed the bugs

**How it showed.** A shell was in `.snapshot/monday` when that was deleted. Its `cat` then printed Friday's bytes.

**Cause.** A snapshot's inode numbers hold only its slot, which is given out again, and they have no bits to spare.

**Fix.** The servers add the snapshot's id to the high bits of its inodes' versions, so a guess about one is also a guess about which snapshot it
is in. On the mount each snapshot has nodes of its own. In a job, a descriptor and the working folder remember the id. Either gives `ESTALE`
once the slot has a later one. Resting a freed slot for longer would only have made it rarer.

**Cost.** From version 8 on, those versions are larger numbers. Entering a snapshot on the mount takes one more round trip. Clients of
release 0.2 still mix the two.

**Test.** `test_a_program_in_a_deleted_snapshot_is_not_given_the_files_of_a_later_one`.
