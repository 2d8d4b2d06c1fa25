# A store was lost beside an open that emptied the file

Found by: a reader of Linux's `fs/fuse/file.c`

**How it showed.** One program opened a file with `O_TRUNC`. Within that round trip another wrote to it, stored to its mapping and called `msync`. The write was saved and the store was gone, with no error. With `ftruncate` in place of the write, the mapper mostly got `SIGBUS`.

**Cause.** The daemon asked for `FUSE_CAP_ATOMIC_O_TRUNC`, and emptied the file in the OPEN. The kernel holds no lock on the file there, and afterwards sets its size to 0 and drops its pages, twice. The daemon took every page that came meanwhile for an old one.

**Fix.** It no longer asks for that. The kernel sends an OPEN and then a SETATTR, during which it keeps writers and pages waiting, as for `truncate`. The OPEN leaves the path's guesses open, so the call still takes one round trip.
That deleted `TruncatingOpens`, the daemon's own check for a running program, and its allowance for writes during a resize.

A CREATE that meets a colleague's new file must still truncate by itself. If that file is open here under another name, it has the kernel walk again instead.

**Other ways.** Telling old pages from new ones in the daemon would not help, since the kernel drops the new ones by itself whenever the opener next runs.

**Cost.** One more request for each such open. Where the daemon cannot see the caller's system call, or it is `openat2`, the OPEN confirms the path by itself.

**Test.** `test_a_store_is_kept_beside_an_open_that_empties_the_file` in `tests/system/mmap/test_pages_over_unseen_bytes.py`.

**Wrong guesses.** The first test cut the link both ways, and passed on the old code. Its file had mode 0777, so the look-up waited and the truncation came last. It now cuts only the answers, and waits until a colleague sees the empty file.
