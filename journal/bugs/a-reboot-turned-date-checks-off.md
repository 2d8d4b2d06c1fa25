# A single server's reboot turned the checks of dates off

Bug: o3
Found by: the review that listed the bugs

**How it showed.** After the machine of a single server had rebooted, a `mkdir` lock on the share no longer protected a
local counter.

**Cause.** Its epoch was always 1, so clients kept the larger reading of the old steady clock, and all their dates lay in
the future.

**Fix.** Each start takes a new epoch, from the file `data/epoch` and the time of day. A client takes the latest reading of
any other epoch, higher or not, since etcd's epochs also start again at a new founding.

**Cost.** One more synced file at each start of a single server. Dates from before a restart are refused once, as after a
failover.

**Test.** `test_dates_are_checked_after_a_single_servers_machine_has_rebooted` in `test_backdated_batches.py`.
