# `make` skipped an edit after a colleague had built under a lease and gone idle

Bug: o1
Found by: the review that listed the bugs

**How it showed.** An edit waited behind a cut link while a colleague built from the old source. If he had been idle for
ten seconds when it arrived, it kept its first time, and `make` never compiled it. A dated batch was likewise backdated
past his reads.

**Cause.** A lease counts as a read once it has been given back. One whose term is over is taken back while the way is
cleared for the batch, which is after its times and date were judged, and as nobody was waited for the batch was not
judged again.

**Fix.** A batch is judged again whenever clearing its way has ended a lease. Counting leases that are still out would
have refused dates without ever recalling the lease.

**Cost.** The first batch to meet an idle client's lease is judged twice.

**Test.** The two tests about a lease whose term is over in `tests/system/cache/test_leases_and_order.py`, and
`ReadsUnderALeaseWhoseTermIsOverMakeAnEarlierChangeLate`.
