# A look at a file hid a worker's refused stores from `fsync`

Bug: keep1
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** In a job, a worker copied a file into a shared mapping, and a quota refused the pages. Its parent called `stat` on the copy or opened it. Its
`fsync` and `close` of an older descriptor then succeeded, and it removed the original. The copy was zeros and the status 0. Without the look, or on the plain
mount, `fsync` gives `EDQUOT`. A cut beyond `patience` does the same as the quota. `sync FILE` after the mapper has exited succeeds too, where the mount gives
`EIO`, though that job ends with 125. Release 0.3.0 passes the test.

**Cause.** From reading: `catch_up_mapped_file()` (`run/runtime/mm/mappings.cc`) syncs the file and drops the result, which uses up the kernel's error.
`save_mapped_file()` then asks through a new `O_RDWR` description, and `synchronise()` (`client/fuse/files.cc`) tells such a one only of losses since it was
opened. `save_stores_before()` and an unlock rely on the same call.

**Fix.** The daemon lists the last 64 files whose pages it has lost in the memory that it shares with jobs (`wire/local/lost_pages.h`), before it
answers the kernel. A job takes each as its own untold loss if it has ever had that file mapped for writing. So it may also take a plain program's
later loss in that file for its own.

**Test.** `test_fsync_tells_of_a_workers_refused_stores_after_a_look_at_the_file`.

**Wrong guesses.** I expected the write-back that comes once a second to use up the error. It does not.
