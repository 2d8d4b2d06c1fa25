# A new client lost a volume whose group was old

Bug: upgrade1
Found by: a tester of upgrades

**How it showed.** After a restart of the daemon under a job, a volume on servers of 0.2.0 hung for the whole machine.

**Cause.** Only the root volume's version decided whether a stream could be fenced. The old server closed the connection over that question, and was
sent it again on each new one.

**Fix.** The session fails the question itself if its server's version lacks it. Such a job ends with a message, as it does when all servers are old,
and a dead job's `$TMPDIR` is opened as it is.

**Cost.** None.

**Test.** `test_a_new_client_keeps_a_volume_whose_group_is_still_old` in `tests/system/upgrades/test_mixed_releases.py`, which needs `AHEAD_EARLIER_BIN`.
