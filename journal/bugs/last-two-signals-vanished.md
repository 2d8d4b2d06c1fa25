# Signals 63 and 64 vanished

Bug: k18
Found by: the review that listed the bugs

**How it showed.** A program set a handler for `SIGRTMAX` or `SIGRTMAX-1`, and was told that this had worked. An outsider's
signal, or its own timer's, then did nothing.

**Cause.** The runtime uses both, and took every one for its own. Refusing the handler is no way out: Go sets one for every
signal, and stops if 63 is refused.

**Fix.** The runtime marks those that it sends, and passes any other on to the program's handler or default action. It keeps a
thread's mask for the two itself, and holds blocked ones for `sigprocmask`, `sigsuspend` and `sigwait`. For a signalfd, see
[signals5](signalfd-missed-the-last-two-signals.md).

**Cost.** None.

**Test.** `test_a_handler_for_the_last_two_signals_runs_or_is_refused` and the two after it, in
`tests/system/processes/test_outsiders_signals.py`.
