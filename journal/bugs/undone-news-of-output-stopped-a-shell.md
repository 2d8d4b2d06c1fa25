# Undone news of output stopped a shell

Found by: `test_a_full_output_stops_no_other`, which timed out in 2 of 12 runs on a busy machine

**How it showed.** A shell made no file while the output of its background child was full, though it had not waited for that child.

**Cause.** Stamps had come to [keep their maker's output](late-news-of-a-sibling-carried-no-output.md), even if its effect was undone. The
shell reaped the writer and then `sleep`, and went back with the writer. As it reaped `sleep` again, it learned of the output from its own
first reaping.

**Fix.** A process learns of no output from its own last effect.

**Wrong guesses.** That the creation counted as a removal, or that the news came by a flag on the share.

**Remains.** Another process that observes such a stamp still waits for the reader.

**Cost.** None.

**Test.** `test_a_full_output_does_not_stop_one_whose_news_of_it_was_undone`, which failed once in four runs. With the fix both tests passed
twenty times.
