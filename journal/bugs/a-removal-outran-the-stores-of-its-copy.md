# A removal was saved before the stores that had copied its file

Bug: rejob1
Found by: a tester of the fixes to jobs

**How it showed.** A job copied a file into a shared mapping, removed the source, and printed a line. Within a second the daemon was stopped or
killed. While it was away the job was killed too, or a colleague touched the copy. The removal was saved and the line shown, but the bytes were in
neither file. Release 0.3.0 passes the test.

**Cause.** From reading: since leases have gone, stores no longer become writes before the process's next call. They wait in the mount's pages for up
to a second, and `save_real_stores()` runs only at `fsync`, `close`, unmapping and the process's end. So later changes and output overtake them.
`dead_mount.cc` holds back only what follows the daemon's death.

**Fix.** A call that removes, renames or truncates anything, on any disk, first saves the stores of all the job's processes. If that fails, and no call has told the program yet, the job ends.

**Not built.** Saving before every call that could tell anybody anything, as leases did. On the mount that is a round trip for each line that a mapper prints.

**Cost.** While a linker has its output mapped, its siblings' removals wait for that to be sent.

**What remains.** An original that is overwritten in place, or removed by a plain program, does not wait for the stores, just as on the plain mount.

**Test.** `test_a_removal_is_not_saved_before_the_stores_that_copied_its_file`.

**Wrong guesses.** I first took a colleague's lost bytes in a dirty page for a fault of the move to the new mount. They are lost without a restart
too, as pages are saved whole.
