# The lab waited for a stranger, and blamed the server

Bug: found3a
Found by: the author of the fix for tops11

**How it showed.** Once in about 100 runs, with 36 labs at once, `ahead-lab` said that a sequencer had ignored SIGTERM. Yet the other
servers had lost their connections to it 0.6 s after the signal, as in an ordinary stop.

**Cause.** Probably this, which gives the same message when it is provoked. The lab waited for the server's processes by their numbers alone,
and on that machine the numbers wrapped within seconds. Any process or thread that was given one between two looks was waited for in its place.
There is no stack from that run, so a hang in the server's very last steps is not ruled out.

**Fix.** The lab also compares the time at which each process started.

**Cost.** None.

**Test.** `test_stopping_does_not_wait_for_a_stranger_that_is_given_the_servers_number`.
