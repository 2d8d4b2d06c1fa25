# A signalfd did not get signals 63 and 64

Bug: signals5
Found by: the author of the fix for k18

**How it showed.** A program blocked `SIGRTMAX` and polled a signalfd for it, which never became readable.

**Cause.** The runtime shares those two signals, so it holds blocked ones itself, and the kernel never has them pending.

**Fix.** A read of a signalfd takes held signals too, and so does `readv`, which had gone to the kernel. While one is held, a poll makes
the kernel see that signalfd as readable, by a signal of the runtime's own that is pending just for that moment. So it works inside
any `epoll` set. Holding a signal wakes the threads that poll.

**Cost.** While such a signal is held and unread, an edge-triggered `epoll` reports it at each call.

**Test.** The four `signalfd` cases of `test_a_program_can_use_the_last_two_signals_in_every_way` in
`tests/system/processes/test_outsiders_signals.py`.
