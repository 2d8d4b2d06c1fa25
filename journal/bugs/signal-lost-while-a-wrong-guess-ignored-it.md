# A signal was lost while a wrong guess ignored it

Bug: signals6, signals7 (bchan5), dlast1
Found by: a developer who was fixing or testing that area

**How it showed.** A script ran `trap '' USR1` under a wrong guess, and an outsider sent it that signal. After the rollback its
handler never ran. A `kill` could be lost in the same way.

**Cause.** The kernel drops an ignored signal at once, so the rollback had nothing to deliver again. Waiting at the call would
cost gcc a round trip, since it ignores four signals for a moment as it starts.

**Fix.** For the six signals that people send (`HUP`, `INT`, `QUIT`, `TERM`, `USR1`, `USR2`), the runtime catches and logs what
the program ignores, until its guesses are confirmed. `execve` waits for that, except for `INT` and `QUIT`, which a terminal sends
to the checkpoint too.

`INT` and `QUIT` after an `execve`, and all other signals, remain open as signals7. Shells and interpreters ignore `PIPE`, `XFSZ` and the
terminal's stops as they start, so a wait for those would cost a round trip in nearly every script. We tried a wait for `SIGALRM` and the
real-time signals alone (bchan5), and took it back: a tester's program that set an alarm, and ignored it in its next call, died of it during the wait (dlast1).

We then tried catching those too, with no wait, and took that back as well (vjob1). An ignored interval timer kept starting a `recv` with `SO_RCVTIMEO` over, so that it
never timed out. Three queued real-time signals became one at `execve`, and ignoring one no longer emptied another thread's queue. `tests/system/processes/test_ignored_signals.py` has those cases.

**Cost.** A round trip for `nohup` and its like, if there are open guesses. Meanwhile `/proc` shows the signal as caught.

**Test.** `test_an_outsiders_signal_is_not_lost_while_a_wrong_guess_ignores_it` and the next three, in
`tests/system/processes/test_outsiders_signals.py`.

**Since.** signals7 is [fixed](../what-a-new-process-lacks.md).
