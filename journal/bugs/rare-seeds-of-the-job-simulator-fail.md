# A sibling's change failed the recheck of a right guess

Bug: lead11
Found by: a developer, with about 40,000 new seeds of `simulate-job` from 300,001

**How it showed.** 21 seeds rolled back a bystander, 4 ran out of CPU time, and in 3 the search for an order gave up. The first shows on the real
programs too, wherever holds run out or are not used, as on a virtual machine: a process makes a local file and finds no `theirs` on the share,
its child makes `theirs` a moment later, and the parent is rolled back.

**Cause.** There were two.

- A change to a fact that a sibling has guessed waited for the effect before that guess (k14), but not for the guess's check, which can lie in a later batch.
  So it could be saved first, and the [recheck](../../src/run/supervisor/batches/rechecks.h) then found the guess wrong.
- The other seeds were the simulator's own weakness, and the CPU time went to its search, after the job had ended. It pruned a wrong order of appends only
  by the files at the end. For a file that was removed before then, it learnt of a wrong order hundreds of calls later.

**Fix.** Such a change also waits for the check. The search also takes a write's place from every read of a whole file. That only rules orders out,
so it accepts no job that it would have refused.

**Cost.** Such a change can take one more round trip. `make -j4` of 40 files at 60 ms takes as long as before, with holds and without.

**Test.** `test_a_guess_that_is_checked_again_is_not_failed_by_a_siblings_later_change` in `tests/system/cache/test_paused_machines.py`, and eight seeds
at the end of `tests/unit/test_simulator.py`.
