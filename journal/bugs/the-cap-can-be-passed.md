# A job can pass its cap

Bug: B14 (open)
Found by: the review that listed the promises

**How it showed.** Under a cap of 1 MiB, writes of 900 KiB took 1.8 MiB. Under one of 256 MiB, a large process had copied 259 MiB when it was stopped. Under one of 64 MiB, a cut-off
job and its daemon held about 135 MiB together. In each case the job did come to rest.

**Cause.** A write is admitted while the job is below the cap, whatever its size. A large process copies pages without a call, and is looked at every 20 ms. The supervisor and the daemon
keep encoded batches until their verdicts, and nothing counts those.

**Fix.** None has been tried. A write would have to reserve its room first, and be cut to fit, so that one as large as the cap still gets through. A large process would have to be stopped at each page's fault,
or counted in full, which is what kept it from running ahead. Batches would have to be charged to the job before they are encoded, since sending them is the only way to get below the cap.

**Cost.** None.

**Test.** `test_no_write_passes_the_cap` and `test_the_cap_counts_batches_that_are_on_their_way` in `tests/system/jobs/test_cap_on_unconfirmed_work.py`, and `test_it_copies_no_more_than_the_cap` in
`tests/system/jobs/test_large_processes.py`, all expected to fail.
