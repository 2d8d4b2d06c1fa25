# A server of one group was taken for another's

Bug: checker4
Found by: the promise check

**How it showed.** The check of the promises replaced servers at random. `ahead cluster add --group 2` failed half way with
"group 1 has a server 5 too", and after a restart that group waited for the half-added server.

**Cause.** A machine had left group 1 and joined group 2 at the same address, which the removed server's folder still named. The
survey of group 1 took the newest membership that it heard of, which was group 2's. Since the fix of a9 and a10, commands save
that in the table of volumes.

**Fix.** A survey ignores the report of a server that the cluster's folder has in another group. A copy of the folder from
before that server was added cannot tell.

**Cost.** None.

**Test.** `test_a_machine_that_left_one_group_can_join_another` in `tests/system/cluster/test_reused_addresses.py`.
