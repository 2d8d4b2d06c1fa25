# Truncations use up the reserve, and end the server

Bug: disk1
Found by: a tester of full, slow and failing disks

**How it showed.** A server refuses writes with `ENOSPC`, and its volume has a snapshot. A user shortens files, or punches holes that are not whole blocks.
Each call takes room, none is refused, and the server ends with "No space left on device". The test starts with 24 MiB left, to be quick.
Three servers with their whole reserve of 150 MiB all ended over one job's 12,000 truncations, and at both later starts: the share stays down
until somebody makes room by hand. That happened once with a snapshot and once without, since no sweep came in time.
A reserve of 1 GiB would take about 35,000 such truncations.

**Cause.** `Transaction::takes_room` says no for every `resize`, and for a `zero` of a block's length or more. But a block that is cut
is stored anew, whole once an eighth has gone (`patch_for`), and the snapshot keeps the old one. By reading, `chmod -R`, `touch` and `rm` under a
snapshot add rows of history without a bound too.

**Fix.** Below half of the reserve, a truncation or a hole that cuts a block gets `ENOSPC`. Removals and changes of attributes under a snapshot still
add rows of history, one for each file, and are not refused.

**Cost.** None.

**Test.** `test_shortening_files_does_not_end_a_nearly_full_server`, in
`tests/system/server_disks/test_disk_reserve.py`.
