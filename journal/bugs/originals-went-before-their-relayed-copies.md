# Two ways destroyed an original before its relayed copy was taken

Bug: term5
Found by: a tester of a job's input and output

**How it showed.** With `--relay-output`, a reader took nothing of 2 MB, and the original was truncated through an inherited descriptor, or
removed by a plain program that was running already.

**Cause.** That `ftruncate` did not count as a call on a file. A plain program ended the relaying only if it was given the stream.

**Fix.** It counts as one. Any plain program ends the relaying to pipes and files, since it can be told to destroy anything at any time.

**Cost.** After a plain program, such a job keeps its output in step.

**Test.** `test_an_original_outlasts_a_reader_that_never_takes_its_relayed_copy`.
