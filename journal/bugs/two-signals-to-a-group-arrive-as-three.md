# Two signals to a job's group arrive as three

Bug: seat7
Found by: a tester of terminals and signals

**How it showed.** Two `SIGUSR1` to the group, up to 150 microseconds apart, reached the command three times in 4 of 30 tries, and in 6 of 30 with
`--wait`. Real-time signals were exact.

**Cause.** The two merge in the witness if `ahead run` has taken the first before the second comes. The witness then has no copy of the second, so
that is passed on. Pausing the witness shows it every time.

**Fix.** If another of that number is pending when the witness confirms one, and turns out to have the same sender, it counts as the group's too.

**Cost.** One that the same sender aims at `ahead run` alone at that moment merges with the group's, as the kernel may merge any two.

**Test.** `test_two_signals_to_the_group_do_not_arrive_as_three`.
