# A process that is exiting, or has stores to a mapping, cannot be killed in an outage

Bug: mountb6. **Not fixed.**

**How it showed.** With the link cut, `kill -9` did not end a process that had stored to a shared mapping, or one that had begun to
exit, or had crashed, with unsaved writes. It ended when the link was back.

**Cause.** The kernel drops signals for a process that is exiting, so the daemon cannot see them. And it waits for a mapping's pages
without telling the daemon of signals, or of who waits.

**Fix.** None. The daemon could stop waiting for everybody, but an `exit` or `munmap` would then return with its writes unsaved.

**Cost.** None.

**Test.** `test_a_process_can_be_killed_with_stores_to_a_mapping_or_as_it_exits` in `tests/system/test_mount_outages.py`, an expected
failure.
