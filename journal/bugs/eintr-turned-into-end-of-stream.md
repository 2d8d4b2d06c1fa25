# An interrupted recv returned 0

Bug: r2
Found by: the review that listed the bugs

**How it showed.** About one interrupted `recv`, `read`, `accept` or `waitpid` in 10,000 returned 0 in place of `EINTR`: a false
end of stream.

**Cause.** The runtime's own signal may cut short an untrapped futex, so its handler turned any `EINTR` after a `syscall`
instruction into 0. That also hit a true `EINTR` to which a handler had just returned.

**Fix.** A true `EINTR` is marked in `%r11`, which the instruction clobbers anyway, and only an unmarked one is hidden. That
covers trapped calls, patched ones, and a futex that the program's own signal interrupted.

**Cost.** None.

**Test.** `test_an_interrupted_call_fails_with_eintr_and_never_returns_zero` in `tests/system/processes/test_interrupted_calls.py`.
