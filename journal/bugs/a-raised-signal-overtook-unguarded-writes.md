# A process that killed itself freed its lock before its writes were saved

Bug: alocal2
Found by: a tester of the fix for tclient2

**How it showed.** A process locked an inherited descriptor, wrote a file of the share five times, and sent itself `SIGTERM`, as programs do after
cleaning up. The next holder read only the first write.

**Cause.** [`exit` waits for such writes](a-close-overtook-unguarded-writes.md), but this way of ending did not.

**Fix.** It waits in the same way.

**Cost.** A round trip at such an end.

**Test.** The `raise` cases in `tests/system/local_disk/test_visible_closes.py`.
