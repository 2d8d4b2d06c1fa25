# A pending signal 63 or 64 was lost at `execve`

Bug: chan2 (one case)
Found by: a review of the known deviations in docs/system-calls.md

**How it showed.** A process blocked signal 64, was sent it, and started another program, which found nothing pending.

**Cause.** The runtime shares those two signals, so it holds the blocked ones in its own memory. `execve` did not hand that on.

**Fix.** It does. A child of `vfork` starts with none.

**Cost.** None.

**Test.** The case `last_signal_through_execve` in `tests/system/processes/test_process_deviations.py`, and
`test_one_of_the_last_two_signals_stays_pending_through_execve_and_a_rollback` in `tests/system/processes/test_outsiders_signals.py`.
