# A job's look at the share is not ordered with the output before it

Bug: outputb4

**How it showed.** A job prints `ready` to its log and looks for a flag on the share. A colleague sets the flag and then reads
the log. In a run that waits one of them sees the other. Here both can miss, within one round trip.

**Cause.** [Changes now wait for such output](flag-before-the-log.md), but guesses do not. The server confirms the look, and only
then is the line written. After other effects on local disk, `open_guess_check()` has the guess checked again, but that needs a
checkpoint, which this output does not take.

**Fix.** Open, and none tried. Setting `Antecedents::local` in `note_sure_output()` is the place to start. It would cost `make >log`
a checkpoint and a hold at the server for nearly every command.

**Cost.** None yet.

**Test.** `test_of_a_job_that_prints_and_looks_for_a_flag_...` in `tests/system/test_outsiders_order.py`, an expected failure.
