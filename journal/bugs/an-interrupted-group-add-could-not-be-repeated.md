# An interrupted `group add` could not be run again

Bug: sops6
Found by: a tester of the operator's tools

**How it showed.** It was killed after it had written one server's folder. Run again, it said that the host was in group 2 already.

**Cause.** A group counted as unfinished only while the cluster's folder had none of its servers.

**Fix.** It counts so while any is missing, and those are written. `data/found` now comes before `server.toml`.

**Cost.** None.

**Test.** `test_adding_a_group_can_be_interrupted_and_run_again` in `test_volumes.py`.
