# A blocked thread took another file's bytes

Bug: r8
Found by: the review that listed the bugs

**How it showed.** A thread was blocked on a pipe, a listener or a terminal, another closed the descriptor, and the number was
used again. The first then read an unrelated file, accepted another listener's client, or crashed the job.

**Cause.** Linux holds the description for the length of a call. The runtime's calls start over, by number.

**Fix.** A thread that closes a number which another is blocked on first duplicates it, high up. The blocked call starts over
with the duplicate, and closes it as it ends. That covers reads, writes, sends, receives and accepts, on the job's own channels
and the kernel's.

**Cost.** One more descriptor for as long as such a call lasts.

**Test.** `test_a_blocked_call_keeps_its_description_when_another_thread_closes_the_number` in
`tests/system/channels/test_channel_answers.py`.
