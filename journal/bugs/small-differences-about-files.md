# Small differences from Linux about a job's files

Bug: score7, files5; files3 and files4 are **still open**
Found by: a checker of histories (score7), and a reading of the known deviations

**How it showed.** Of two processes that raced to make one `RENAME_NOREPLACE`, the loser got `EEXIST` for `ENOENT` (score7). A second `df` within 5 s gave the first one's figures, and `fstatfs` of a new file in a later volume gave `ESTALE` (files5).

**Cause.** The two names were looked up one after the other. The figures that are kept for `fstatfs` answered `statfs` too, and the mount was asked about a file that was not yet saved.

**Fix.** The source is looked up again before `EEXIST` is given, `statfs` always asks, and that `fstatfs` waits. So does one of a file that is open for writing, which is how a program asks
how much more it can write (part of files3).

**Still open.** Those of files3 come of the kernel's having only placeholders for a job's files of the share. Real descriptors would cost a round trip for each `open`, and `find` calls `fstatfs`
on every folder. For files4, every program asks for the size of its standard output as it starts and every compiler for the times of its temporary files, so the fix, which is to wait,
would cost each a round trip. For the times that was tried: the test then passes, and 20 small compilations across 60 ms took 5.8 s for 1.3 s. It was not kept. The rest has not been tried.

**Cost.** A round trip for each `statfs` of the share, and each such `fstatfs`.

**Test.** The last seven in `tests/system/files/test_rare_file_calls.py`, and the last but one in `tests/system/files/test_bind_mounts.py`.
