# A killed founder disowns its own log

Bug: recheck6 (open)
Found by: a tester of the fixes

**How it showed.** A group's servers were killed while they founded it on an outside etcd. Started again, all said for ever that none of them had founded that log, and asked for a new `etcd_prefix`.
It took 4 of 36 foundings under random kills. Nothing is lost. 0.3.0 serves.

**Cause.** A founder draws a new id at each start, and saves it only once etcd has answered. The check against [an outside etcd's old log](a-founding-took-an-outside-etcds-old-log.md) then takes its own log for one of others.

**Fix.** None yet. The founder could save the id before it proposes it.

**Test.** `tests/system/cluster/test_interrupted_bootstraps.py`.
