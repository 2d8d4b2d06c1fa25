# etcd filled up, and the group stopped for good

Bug: c14
Found by: the review that listed the bugs

**How it showed.** With one server down and another copying a store, small writes took etcd to its quota. It then
refused every put, so nobody could claim the office or trim the log.

**Cause.** Nothing is trimmed until a majority of stores hold it, and nothing slowed the writes.

**Fix.** Once the member uses twice `retained_log`, every record travels as a blob, so etcd gets only its name. At three
quarters of the quota the sequencer commits no more entries until the log has been trimmed. For an alarm that is already raised, see [storeb4](nothing-disarms-etcds-alarm.md).

**Cost.** Small writes are slower in that state, by a sync of a blob.

**Test.** `test_a_cluster_whose_etcd_has_filled_up_works_again_once_every_server_is_back`.
