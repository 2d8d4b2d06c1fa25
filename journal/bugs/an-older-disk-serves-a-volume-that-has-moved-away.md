# A single server's older disk serves a volume that has moved away

Bug: historyb7 (open)

**How it shows.** The single server of the first group comes back with a copy of its disk from before a move, while the group that
has the volume is down. It serves its old copy. When that group is back, it deletes the copy with all that was saved there meanwhile.

**Cause.** Nothing on that disk says that it is old, and a silent group is waited for only after a new founding.

**Fix.** None. Until the other group answers, this start cannot be told from an ordinary one. Waiting at every start would let a
group that is down stop the whole share.

**Cost.** None.

**Test.** `test_a_single_server_with_an_older_disk_saves_nothing_in_a_volume_that_has_moved_away` in `test_new_foundings.py`, which
is expected to fail.
