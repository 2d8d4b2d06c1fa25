# An open file was collected if another group had a longer grace period

Bug: tcore2
Found by: a tester of the servers

**How it showed.** A removed file that was still open gave `ESTALE`, with no fault, when another group's `orphan_grace` was over
four times its own group's.

**Cause.** The daemon had one interval at which it told all servers of its open files, and took that from whichever had welcomed
it last.

**Fix.** It keeps the shortest that it has heard.

**Cost.** A few more messages, if groups differ.

**Test.** `tests/system/cluster/test_unequal_groups.py`.
