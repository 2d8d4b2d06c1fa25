# A test typed before a grandchild had stopped

Bug: chance1
Found by: the project's CI

**How it showed.** `test_a_terminal_controls_a_plain_program` failed once: after Ctrl-Z, `fg` never brought `strace sed` back. That one failure kept a
whole set of fixes from landing.

**Cause.** Our guess was that the process which stands for a plain program stopped a second time. But a loop of those few steps, which failed in 4
runs of 6, showed `g: Command not found`. The shell prompts once its child, `strace`, has stopped. `sed` has been woken by the signal too, but if it
gets no core until the next key has come, Linux gives it that key before it looks at the signal. The same loop without AheadFS failed in 10 runs of
12, so the test was wrong.

**Fix.** `Terminal.suspend()` also waits until no member of the group is running.

**Cost.** None.

**Test.** The same test. The loop then passed 1,800 rounds at a load of about 100.
