# A local file's change time moved on twice

Bug: k10
Found by: the review that listed the bugs

**How it showed.** A job wrote a local file and asked twice for its change time, or its folder's time, and got two answers. After
`git add` in a job, `git diff-files` called the file changed.

**Cause.** The first answer was the overlay's. The kernel stamps the file anew when the held change is made, and no call can set
that time.

**Fix.** Outside the job's own folders, a `stat` that would show such a time waits until the change has been made. In its own
folders the job remembers the time that it has shown, for as long as the kernel's stays the same.

Still open: `fstat` of a folder, or of a descriptor that has yet to be written, does not wait. libc asks that of every stream and
folder that it opens, so every local file would cost a round trip, and the first write moves the time anyway. What is left is a
file that stays empty. Letting the latter wait was tried. The test then passes, and a Python loop that makes 40 files on the share and 40 on local disk took 3.0 s for 2.5 s across 60 ms. It was not
kept: no program that opens a local file for writing through Python would run ahead of that `open`, for the sake of a time that git only takes as a reason to look again.

**Cost.** A round trip for such a `stat`, which `rm`, `mv`, `cp`, `chmod` and `cat` all make. A build on the share makes none, since its local
files are in `$TMPDIR`. One that puts its objects on local disk waits once for each command, since a shell asks about its working folder:
80 small files with `make -j8` across 60 ms took 2.2 to 2.8 s on a busy machine, and 1.7 to 2.0 s before. Three tests of what runs ahead on local disk now make the same changes by programs that do not ask.

**Test.** `test_a_local_time_that_a_job_has_seen_stays` and the three after it, in `tests/system/local_disk/test_outsiders_view.py`. The case
with an empty file is expected to fail.
