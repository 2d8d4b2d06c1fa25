# Monitoring missed a server that had lost its vote

Bug: a15
Found by: the review that listed the bugs

**How it showed.** A server whose etcd member could not run was in no alert, and its `/health` was 200, though the cluster
had no spare.

**Cause.** No metric said whether it voted.

**Fix.** `ahead_votes`, the alert `AheadServerHasNoVote`, and 503 from `/health`.

**Cost.** None.

**Test.** `test_monitoring_notices_a_server_that_has_lost_its_vote` in `test_procedures_of_the_guide.py`.
