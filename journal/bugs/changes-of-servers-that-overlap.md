# Two changes of a group's servers could overlap

Bug: uops4, uops6
Found by: a tester of the operator's tools

**How it showed.** Of four servers, one was dead. `ahead cluster remove` of two others, given at the same time, both succeeded, and the group had no majority (uops6).
Two removals or additions that overlapped also left a stale list of servers in the table of volumes, after which every `cluster add` was refused (uops4).

**Cause.** Servers are changed one at a time, but nothing saw to that. Each removal was checked against a membership that still had the other's server,
and each command noted the membership that its own change had left.

**Fix.** Both commands hold a `flock` on the folder that they are given, and wait for it for up to `--patience`. Commands that are given different copies of the folder
must still be run one at a time, as [cluster.md](../../docs/operate/cluster.md) says. A claim in etcd would cover those too, but one that an interrupted removal left behind
could bar the removal of a server that died afterwards, so it was not built.

**Cost.** A change to one group waits for a change to another.

**Test.** `tests/system/cluster/test_overlapping_changes.py`.
