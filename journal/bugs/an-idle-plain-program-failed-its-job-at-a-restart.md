# An idle plain program failed its job at a restart

Bug: record8
Found by: a tester who recorded clients' requests

**How it showed.** If a plain program such as `sudo` was running when the daemon ended, the job's status 0 became 125, and it said that not all was saved. All was.

**Cause.** The supervisor took every running plain program for one that had lost writes.

**Fix.** It counts one only if it or a descendant has a file of the dead mount open or mapped for writing, or if the daemon's table shows that it died with unsaved writes.
Of a program that hides its files, as `sudo` does, only that table can tell. The table does not say whose those writes or mappings are, so an unrelated writer on the mount
at that moment can still give the false report.

**Cost.** A look at those processes in `/proc` when the daemon ends.

**Test.** `test_a_plain_program_that_never_used_the_share_does_not_fail_its_job`, and the test after it.

**Wrong guesses.** None.
