# A mapping stayed on the dead mount

Bug: outage1
Found by: a tester of outages

**How it showed.** A job had SQLite open, with `mmap_size`, across a restart of its daemon. Its next transaction read old pages, and undid a colleague's commit.
A program that copied a file into a mapping and removed the original lost both.

**Cause.** A dead mount's pages stay in memory. Loads and stores succeed, and nothing refreshes or saves them. The job moved to the new daemon, and its mappings did not.

**Fix.** A mapper stands still while the daemon is away, and then maps its files again. The job sends nothing until every process that may have stores has done so.
A page that differs from the file is copied over if it is dirty and the file's time is as the old cache had it. Otherwise it may be stale or a lost store, and the job ends.

**Not built.** Ending every job that has a writable mapping is simpler, but jobs are promised to outlast their daemon. `msync` cannot tell whether anything was lost, since it always fails on a dead mount.
Only `smaps` tells whether pages are dirty, and only for a whole mapping, so the equal pages are unmapped first.

**A wrong first try.** The kernel cleans a page when it fails to write it back: after half a minute, or at anybody's `sync`. On a busy machine 3 runs of 16 ended, presumably so.
A clean page is now copied too if the file has not changed since it was mapped, as it cannot then be stale.

**What remains.** If the file has changed since, even by the job's own write-back, such a page ends the job. A private mapping of over 1 GiB still gives `SIGBUS` for pages that it had not read.

**Test.** Those that name a restart in `test_stores_to_mappings.py`.
