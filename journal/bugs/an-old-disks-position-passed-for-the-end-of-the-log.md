# An old disk's position passed for the end of the log

Bug: tops10
Found by: a tester of the operator's tools

**How it showed.** A disk from before a new founding returned, with a store that was longer than the new log. Every read of that volume then
hung, on all servers. It also made an existing test hang now and then.

**Cause.** Until that store was set aside, its server reported how far it had got. The sequencer, confirming its office, took that for a
committed position, and reads waited for the log to reach it.

**Fix.** The sequencer believes only what a peer knows of the log. If that peer's store is beyond it, etcd is asked instead.

**Cost.** None.

**Test.** `test_a_disk_from_before_a_new_founding_stalls_no_read_when_it_returns` in `test_bootstrap_after_lost_disks.py`.
