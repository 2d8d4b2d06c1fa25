# Three rare requests of epoll and pipes

Bug: signals2
Found by: a developer who was fixing or testing that area

**How it showed.** A spent `EPOLLONESHOT` member reported a hang-up again once it had turned real. `close_range` took a member out
of its set although it had a duplicate. `F_SETFL` with `O_DIRECT` on a pipe was ignored.

**Cause.** The kernel arms every new member for hang-ups. `close_range` lacked the step that `close` has. The flag was not among
those that turn a pipe real.

**Fix.** A spent member stays in the process's own list until the program names it, or the whole set is handed over. The other two
got what they lacked.

**Cost.** None.

**Test.** `test_rare_requests_get_the_kernels_answers` in `tests/system/channels/test_channel_answers.py`.
