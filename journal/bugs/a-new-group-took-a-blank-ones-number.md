# After every disk was lost, a new group took the number of a blank one

Bug: uops10 (open for a copy of the folder that lacks the blank group)
Found by: a tester of the operator's tools

**How it showed.** Every disk of two groups was lost, and all servers were started blank. `ahead group add` numbered the new group 2, so both it and the blank group 2
served its volumes, and a file that one client had saved was missing for others. If `ahead restore` came first, the table put every server in group 1, and `group add` was refused for good.

**Cause.** With no table, the commands made one whose group 1 was all of `DIR/addresses`, and whose last group was 1. A server goes by the number in its `server.toml`.

**Fix.** That table leaves out the servers of the folder's later groups, and a new group's number is above every one in the folder.

A copy of the folder from before the blank group was added knows nothing of it, and nor does any disk, so it hands out the same number, and the same numbers for its servers.
Only the blank servers could tell, by not finding their own addresses in the table. That was not built: a server behind a translated address would stop serving.

**Cost.** None.

**Test.** `tests/system/server_disks/test_every_disk_lost.py`, where the old copy's case is an expected failure.
