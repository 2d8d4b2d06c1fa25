# A single server started without its log

Bug: packs3
Found by: a tester of the servers' disks

**How it showed.** It was killed, and started before its log's disk was mounted. Files that had been synced were gone or old. Once the disk was back,
the old log was played onto the new history.

**Cause.** A missing log passed for an empty one. The store knew neither which log was its own, nor whether it had been closed cleanly.

**Fix.** A log has a random id. The store notes it at each start, and at a clean stop notes that it is whole. A whole store may begin a new log, and
remembers the old ones, so a disk that is mounted late is accepted if nothing is hidden beneath it. A store of an earlier release has no note: it
takes the log that it finds, and without one it is refused unless it was moved alone, which the missing `epoch` shows. The operator's word is a file
of its own, `log-is-lost`. Using `found` was dropped: it is also there when a single server is turned into a cluster.

**Cost.** Two small synced files at each start. No format version, since earlier releases ignore them.

**Test.** `test_a_single_server_does_not_start_without_its_log`, and the two after it.

**Also looked at.** Each volume's log, and the log that a new cluster takes over, go through the same check.
