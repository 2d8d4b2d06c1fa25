# A new client got inode numbers from a lost time

Bug: check4b
Found by: a tester of the fixes to the servers

**How it showed.** After group 1 had gone back to an old disk, a client that was started afterwards got `EIO` in another group's volume,
with a message to restart it.

**Cause.** A single server asks every volume for the highest lease that it has seen, but granted leases meanwhile. A volume that is down, or
has only just started, has not answered.

**Fix.** Waiting would keep clients from starting while any group is down. So the first lease that is asked for in that state leaps ahead,
as after a new founding: by a random 0.1 to 0.3% of what is left, which is 8,000 to 24,000 leases at first.

This is not exact. The lost time may have taken as many, or have leapt to the same place. The volume then refuses the lease as before, and
nothing is spoiled.

**Cost.** Those numbers, at most once for each start. After 350 leaps half are left.

**Test.** `test_a_single_server_with_an_older_disk_spoils_nothing_in_other_groups`, which expected the `EIO` and now expects the save to
work, and the tests in `test_volume_tables_after_an_old_disk.py`, which now use their first client. `RefuseALeaseThatAnotherSessionHasBrought` in
`volumes_test.cc` has taken over the check of the refusal.
