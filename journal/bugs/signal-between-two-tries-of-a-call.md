# A signal between two tries of a blocked call did not interrupt it

Bug: runtime1
Found by: a developer who was fixing or testing that area

**How it showed.** While r24 was being fixed, a Python program that was blocked on a terminal never ran its handler, and hung.
The terminal had turned real just as the signal came.

**Cause.** A blocked call starts over when its channel turns real, by returning to the program's `syscall` instruction. A
handler that ran at that point was followed by the call, not by `EINTR`.

**Fix.** The thread remembers that the call had blocked. A handler that finds it at that instruction ends the call with `EINTR`,
unless Linux would have restarted it.

**Cost.** None.

**Test.** `test_a_signal_interrupts_a_read_whose_socket_is_just_turning_real` in `tests/system/processes/test_interrupted_calls.py`.
