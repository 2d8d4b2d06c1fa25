# An epoll set was changed before its call's verdict

Bug: epoll3
Found by: a Go program with a few hundred megabytes of heap that starts commands, under `--chaos 15`, in one run of eight

**How it showed.** `epoll_ctl` gave `EEXIST` for a new member, or `ENOENT` for an old one. Under `--chaos` the job ended with 125, since the runtime checks this rule there.

**Cause.** The call asks whether a child still has the set, and so may depend on that child's guesses. A process that takes no checkpoint then waits at the end of the call, and starts it over if a guess was wrong.
But it had already changed its own list of members. The last release has the bug too. It became common once large processes did without checkpoints while the servers have nothing to confirm.

**Fix.** The call waits for its verdict before it touches the list.

**Cost.** None: the same wait came a few instructions later.

**Test.** `test_a_change_is_made_once_though_a_child_let_go_of_the_set_on_a_wrong_guess`.
