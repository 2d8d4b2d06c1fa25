# A mapping of a growing log ended before the size that `fstat` had given

Bug: tclient7
Found by: a tester of clients under faults

**How it showed.** A program on the mount and a colleague both appended to a log. A third mapped `st_size` bytes of it, and died of `SIGBUS` at the last.

**Cause.** The kernel hands a reply's size to `fstat`, but keeps its own if a write has ended since it asked. So the daemon first tells it of growth by a look-up. That
waited a round trip for the unsaved appends, was overtaken by the next one every time, and was then taken to have worked.

**Fix.** That look-up waits for nothing, and the size counts as known only once the kernel has it. A writer that is never out of `write` for a moment in twenty tries can still
keep it from that.

**Cost.** None.

**Test.** `test_a_mapping_of_a_growing_log_reaches_to_the_size_that_fstat_gave` in `tests/system/mount/test_mount_logs.py`.
