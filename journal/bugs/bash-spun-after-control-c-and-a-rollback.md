# bash spun for good after Ctrl-C and a rollback

Bug: moves7
Found by: a tester of moves and copies

**How it showed.** A script that was rolled back after Ctrl-C sent itself `SIGINT` in an endless loop.

**Cause.** The signal was delivered again as the `sigaction` that set its handler returned. bash had not yet stored the old handler, which
its own puts back.

**Fix.** It is delivered before the next call that reaches the runtime. With that alone the script survived: its new child had missed the
signal, and bash ignores one that its child outlives. So a key's signal is also delivered before any fork, handler or not.

**Cost.** A program that makes no further call gets it when the supervisor finds it overdue.

**Test.** `test_control_c_ends_a_script_that_is_then_rolled_back`.
