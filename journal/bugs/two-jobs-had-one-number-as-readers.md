# Two jobs had one number as readers under leases

Bug: limits1
Found by: the review that listed the bugs, by reading

**How it showed.** A job that outlived 65,534 others on its client, as an `ahead shell` can, shared its number with a
new one. By reading, each one's changes then ignored what the other had read under a lease, and could be dated before it.

**Cause.** The number has 16 bits, and was given out again whether or not its job had ended.

**Fix.** The daemon passes over the numbers of the jobs that it has.

**Cost.** None.

**Test.** `test_a_long_job_shares_its_number_as_a_reader_with_no_later_one`.
