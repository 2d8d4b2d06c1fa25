# A single server served an empty disk as the share

Bug: c11
Found by: the review that listed the bugs

**How it showed.** With its disk unmounted it reported saved files absent, and saved new ones under the mount point.

**Cause.** Only clusters needed the file `found`.

**Fix.** `cluster init`, `group add` and the lab leave that file for a single server too. Without it, a store or a log, the
server ends with a message.

**Cost.** Whoever empties a single server on purpose, or has an older folder that was never started, must create the file.

**Test.** `test_a_lone_server_whose_disk_is_empty_does_not_serve_an_empty_share` in `test_counts_of_volume_replicas.py`, and the last
of `test_lost_volumes.py`.
