# An emptied server voted before it had any volume but the root

Bug: c6
Found by: the review that listed the bugs

**How it showed.** A server of the first group with an empty disk took its vote within 20 ms of copying the root's
store, before it had begun on any other volume.

**Cause.** An open store with no table, even an empty one, passed for knowing that there are no volumes.

**Fix.** The table counts as known only if it was read from a sound store that had already caught up with the log.

**Cost.** None.

**Test.** `test_a_server_with_an_empty_disk_does_not_vote_before_it_has_every_volume`.
