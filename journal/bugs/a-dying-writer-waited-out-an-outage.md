# A dying writer waited out an outage

Bug: mountb5
Found by: a tester of the first fixes

**How it showed.** In two ways, a process with unsaved writes stayed until the servers were back, in spite of a fatal signal: if
its file's volume had been down for some seconds before the write, and if the signal was one such as SIGALRM or SIGUSR1.

**Cause.** Its last `close` is let go only while the client is cut off. That was worked out when a link's trouble changed, and a
volume for which nothing waited did not count. And by that `close` the kernel shows the signal that was sent, not SIGKILL, and we
knew only four.

**Fix.** A link also reports when work begins or ceases to wait in its trouble. Any pending signal that is neither handled, ignored nor
harmless counts as SIGKILL.

**Cost.** None.

**Test.** `test_a_writer_can_be_killed_when_its_volume_has_been_down_for_a_while` and
`test_a_process_that_a_signal_ends_does_not_wait_for_its_writes` in `tests/system/mount/test_mount_outages.py`.
