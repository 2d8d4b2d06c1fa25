# Part of a first upload was sent twice

Bug: upload1 (open until it has been forced)
Found by: a run of the whole suite

**How it showed.** Once, 14 MiB took 21.3 on a link of 6 Mbit/s.

**Cause.** By reading: a new client takes its link for 20 Mbit/s, and sent three batches at once. At 6 Mbit/s the third arrives within a second of its
expiry.

**Fix.** Until the link has been measured, a job has one large batch on its way. Below about 3 Mbit/s that one is still sent twice. The failure was
not reproduced, so the test keeps its mark.

**Cost.** One more round trip in a client's first large upload.

**Test.** `test_a_clients_first_upload_over_a_slow_link_is_not_sent_twice` in `tests/system/jobs/test_ended_jobs.py`.
