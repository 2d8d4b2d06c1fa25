# A copy to local disk got leases ahead only by luck

Found by: its test, which failed in 2 runs of 10 under load

**How it showed.** `cp -r` of 100 directories over 20 ms took either 1.3 s or 5 s, with one or two round trips for each. Once the path to them was leased, it got no lease ahead in 8 runs of 8.

**Cause.** The walk counts a round when a job is waiting at the moment that a lease is asked for. But `cp` begins each directory with a `stat`, which asks for the lease, and only a guess about a name counted as waiting.
The test mostly passed because the root's lease came a second late, so that every batch had a guess about a name there.

**Fix.** Any guess about a directory that is not leased counts. 30 runs of 30 then took 1.1 to 1.5 s.

**Test.** `test_a_job_that_copies_a_tree_to_local_disk_gets_leases_ahead` in `tests/system/cache/test_leases_of_any_file.py`, under a leased path.
