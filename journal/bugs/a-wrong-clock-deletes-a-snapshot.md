# A wrong clock deleted a snapshot

Bug: clock1
Found by: the review that listed the bugs

**How it showed.** A server started with its clock 31 days ahead, and deleted a snapshot that was to be kept for 30.

**Cause.** A snapshot's end was only a time of day. After a restart, a wrong clock looks like a long outage.

**Fix.** Sequencers also count a snapshot's lifetime down as they run, and log what is left each minute. It goes only once both
say so. One from before version 8 is counted from what the time of day leaves it when a new server first sees it.

**Cost.** An outage lengthens a snapshot's life by as much, and a failover by up to a minute. A volume that has such snapshots
logs an entry each minute.

**Test.** `test_a_clock_that_is_wrong_for_a_while_deletes_no_snapshot`, and
`OneLastsItsLifetimeWhateverTheTimeOfDayAndThroughAFailover`. The unit test of schedules moved only the time of day, and now
lets the hour of its brief snapshot pass first.
