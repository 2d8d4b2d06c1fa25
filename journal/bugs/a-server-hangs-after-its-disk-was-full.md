# A server hangs after its disk was full

Bug: audit6
Found by: a tester who checked records against the promises

**How it showed.** A server with several volumes got `ENOSPC` for a few seconds. It said that it was stopping, and 150 s later had neither ended nor served again. A kill and a start mended it.
That happened in both of two runs. Release 0.3.0 was not tried.

**Cause.** A deadlock in RocksDB, seen in the stacks of a hung server. All stores on a disk share one `SstFileManager`, whose thread resumes stores
after `ENOSPC`, and sleeps for 5 s between tries. One store was closed during that sleep, which emptied the thread's list. Another then failed, found the
list empty, and joined the thread while it held its own mutex. The thread woke, found that store in the list, and waited for the mutex. The first guess,
that the thread used a closed store, was wrong.

**Fix.** A listener turns that recovery off. A failed flush ended the store anyway. Nothing would clear the soft error of a failed compaction any more,
so the listener drops that, and RocksDB tries the compaction again.

**Cost.** If RocksDB's own flush or its manifest meets `ENOSPC` on an idle server, the next write now ends the server even if there is room by then. It
can be started again.

**Test.** `FullDisk` in `tests/unit/store/full_disk_test.cc`, whose first case hangs without the fix.
`./dev history --minutes 3 --seed 91706 --harsh --faults full_disk move` first showed it.
