# An edit that was delayed just after the clock was set back rolled its author back

Bug: B13 (one more way; open)
Found by: the promise check (harsh, seed 61)

**How it showed.** A process that used only its own files was rolled back once. Its answers were right.

**Cause.** A server's clock was set back by 2 s between two changes to one file, and the second then waited 33 s. The client expected the file's
times to go back with the clock. But by then they no longer lay in the future, so the sequencer kept them, and the process had seen another time.

**Why it is not fixed.** The sequencer could let the times go back whenever it knows of such a step. But an edit that is saved half a minute later
would then look older than an object that was built before the step, and `make` would skip it. That is a wrong answer in place of a rollback.
The time that the process saw is a wrong guess, and is treated as one.

**Test.** `test_a_job_that_edits_its_own_file_just_after_the_clock_was_set_back_is_not_rolled_back`, an expected failure. It failed 3 times of 3.
