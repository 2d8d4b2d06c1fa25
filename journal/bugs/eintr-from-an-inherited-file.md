# A signal failed a read of an inherited file

Bug: r16
Found by: the review that listed the bugs

**How it showed.** `fgets` on a standard input that was a local file failed with `EINTR`, which Linux never gives there, so
stdio dropped the input.

**Cause.** A call that waits for the server may end for a signal if Linux could have blocked in it, and every inherited
descriptor was taken for a stream.

**Fix.** The descriptor's type decides. On a regular file or a block device the call starts again after the handler.

**Cost.** None.

**Test.** `test_a_signal_does_not_fail_a_call_on_an_inherited_regular_file` in `tests/system/processes/test_interrupted_calls.py`.
