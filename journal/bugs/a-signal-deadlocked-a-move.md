# A signal to a move that was being let go hung the daemon

Bug: deps3
Found by: a reading of our libraries' source

**How it showed.** Two moves outlasted the return of their group, and `kill -9`.

**Cause.** libfuse calls an interrupt's callback under the request's lock, and ours took the lock of the list of interrupted requests. The watcher took the two
in the other order.

**Fix.** The watcher answers under a second lock, which only keeps requests from ending, and which no callback takes.

**Cost.** None.

**Test.** `test_a_signal_to_a_move_that_is_being_let_go_hangs_nobody`.
