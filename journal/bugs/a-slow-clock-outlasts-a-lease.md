# A client with a slow clock reads under a lease that has ended

Bug: B7 (open)
Found by: the review that listed the promises

**How it showed.** A client that trusts its clock is stopped and cut off, and its clock loses that time. A colleague waits out its lease and saves a write. The client then reads the old bytes.

**Cause.** The sequencer and the holder each count a lease's term by their own clock, with a margin of a tenth.

**Fix.** None is possible while there are leases. To a client that hears nothing, a slow clock looks just like less time, and to ask is the round trip that a lease saves. [Virtual machines take
none](paused-virtual-machine.md) by default, and `clock_keeps_running = false` does the same for any machine.

**Cost.** None.

**Test.** The last case of `test_a_machine_whose_clock_has_stood_still_reads_nothing_stale` in `tests/system/cache/test_paused_machines.py`, expected to fail.
