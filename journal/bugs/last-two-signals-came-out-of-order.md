# Signals 63 and 64 came out of order

Bug: alocal5
Found by: a tester of the fix for signals5

**How it showed.** With both pending, `sigwait` and a signalfd gave the older first, where Linux gives the lower. A `readv` of no bytes from a
signalfd gave `EINVAL`. Two of them that were queued with the same `si_errno`, other than 0, came as one.

**Cause.** The runtime holds those signals itself, in the order of their coming. And it keeps a signal's number in the log in `si_errno`.

**Fix.** The lower is taken first, and an empty read is left to the kernel. The last case is open, under local10: the number would need
another place. `kill`, `sigqueue` and timers all leave that field 0.

**Cost.** None.

**Test.** The `order` and `signalfd_reads` cases in `tests/system/processes/test_outsiders_signals.py`, and the last of
`test_what_the_random_calls_found_and_is_still_open` in `tests/system/channels/test_random_channels.py`.
