# The end of a stream could be lost for good

Bug: h2
Found by: the review that listed the bugs

**How it showed.** Three seeds in 75,800 of the servers' simulator ended with the row of an ended stream still there. Any
locks that it had would have stayed while its client was connected.

**Cause.** `EndStream` has no answer, and the client stopped repeating it once a later batch was judged. But a batch in a
queue of its own can overtake it.

**Fix.** Each verdict counts the endings of its connection that are saved, and the client repeats the rest.

**Cost.** A few bytes in each verdict. With an older server the client does as before.

**Test.** `test_the_servers_simulator_passes` in `test_harness.py`.
