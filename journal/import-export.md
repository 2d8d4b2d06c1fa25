# Import and export

**The problem.** `cp -a` to the mount costs several round trips for each file, and the kernel lets only one create at a
time into a folder, so threads would not help much: 60,000 files at 60 ms are hours. `ahead run cp -a` is fast, but
neither resumes nor verifies.

**Choice.** The commands speak the jobs' protocol to the daemon, with no guesses: batches and wants, 32 MiB in flight,
and listings 512 folders at a time. One breadth-first pass over two `Tree`s serves both directions, and run again
without the right to change anything it is the verification.

There is no state file. The share already knows each file's root hash, and the root of any prefix follows from the few
chunks on the way to its end, so "is this copy a proper start of its source?" costs no content on the link. That one
question gives skipping, resuming inside a large file, and the refusal to overwrite something else.

**Measured** once each on a busy 32-core machine, three servers, 60 ms, 1 Gbit/s, with 61,516 entries of 115 MiB,
verification included: import 3.3 s (19 MB up, 7 MB down); the same again, with nothing to copy, 2.8 s; export through
an empty cache 6.5 s. One file of 1 GB that does not compress: import 10.3 s, export 15.9 s (110 and 104 MiB/s while
copying; the rest is syncing and verifying). `cp` to the plain mount took 9.1 s, and reading it cold 8.4 s.

**Access lists, found by reading.** The share has none, so an import left them out and copied the mode. But on a file
with a list, the mode's group bits show the list's mask. A file that its group could not read, and one named user could,
so became readable to the whole group. The copy now gets the group's own entry, and each such file gets a warning.
