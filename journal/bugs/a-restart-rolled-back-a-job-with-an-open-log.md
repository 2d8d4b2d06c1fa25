# A restart rolled back a job that had its log open

Found by: a record of clients under faults

**How it showed.** A job that was alone on the share appended to a file and called `fstat` on it. A clean restart of its daemon rolled it back, 16 times of 16. Its results were right.

**Cause.** There were two, and each made the sequencer give the job's unsaved appends new times.

- For the news of its close, a new daemon asks for the version of each file that a rejoining job has open for writing. It asked in nobody's name, so that counted as a stranger's read.
- A daemon that stopped gave back its read leases all at once, which says nothing of when they were last used. So every leased file counted as read until then.

**A wrong guess.** It looked like rejoin1, where the job's former stream counts as a colleague. With every batch's reads put under one reader, the same nine guesses were still wrong.

**Fix.** That question is asked in the job's name. Leases are given back folder by folder with their last uses, as at a recall.

| Rolled back | Without leases | With leases |
|---|---|---|
| Before | 2 of 2 | 2 of 2 |
| With that question left out | 0 of 2 | 2 of 2 |
| With both fixes | 1 of 16 | 0 of 16 |

**What remains.** The one is probably rejoin1 after all: a guess of the old stream was judged after the time of an append that only the new one sent.

**Test.** `test_a_job_that_appends_to_its_open_log_while_its_daemon_is_away_is_not_rolled_back`, for the first cause. The second needs a stop within half a round trip of an append, and has only the runs above.
