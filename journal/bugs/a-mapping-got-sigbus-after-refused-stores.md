# Before Linux 6.6, a mapping got SIGBUS after refused stores

Found by: a run of the tests on Linux 6.1

**How it showed.** A program that stored far beyond a quota died of `SIGBUS`, where later kernels fail its `msync`.

**Cause.** A descriptor that has lost writes must not read the old bytes. There its reads go through the page cache, so the daemon refused every READ, and could not tell a mapping's fault from a `read`.

**Fix.** The kernel sends a GETATTR that names the open file before each such `read`, and none before a fault. So the daemon refuses that instead.

**Cost.** `lseek` to the end fails too on such a descriptor. `sendfile` from it gives the saved bytes, as it does on later kernels.

**Test.** `test_a_mapping_gets_no_sigbus_after_refused_stores_on_an_old_kernel` in `tests/system/mmap/test_pages_over_unseen_bytes.py`.
