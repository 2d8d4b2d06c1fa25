# A log record under a wrong key crashed its server

Bug: store4
Found by: a developer who was fixing or testing that area

**How it showed.** With random bits flipped in one etcd member's file, its server died of a segmentation fault in the
thread that follows the log.

**Cause.** A record's value has a checksum, but its key has none. The reader checked only that the last record of a
batch was reached, so one that a flipped digit had put out of order was cut at an offset outside it. A flip in a
volume's number could likewise put it into another volume's log.

**Fix.** Every record must follow on from the one before, in position and in byte offset, and agree with the head.
Otherwise the next member is asked, and this server's own is rebuilt.

**Cost.** The last record of a full batch is read twice.

**Test.** `EtcdLog.ARecordUnderAWrongKeyIsNoticed`; `test_rotting_disk.py`, which found it.
