# A mapping on the mount undid a job's write

Bug: vfiles4, wlate1; uclient4 and vfiles6; **still open** in part
Found by: a tester of the clients

**How it showed.** While a job's plain program had a file mapped, the job did not see its stores, and the job's write to other bytes of the page was undone when that was saved.

**Cause.** The job went through the mount only for a file that one of its own processes had mapped. Nothing tells the daemon of a store.

**Fix.** While a plain program of the job runs, each `open` asks whether the file is open on the mount for reading and writing, by the advisory lock that leases go by.
If so the job goes through the mount for it from then on, once any long write to it has ended. An appending `writev` that is too long to join goes to the kernel whole,
since a colleague's appends came between its parts (wlate1).

**Still open.** A descriptor from before the mapper's `open`. Asking at each read and write while a plain program runs mended that, but tore a long write, whose
parts then went through the mount one by one (vfiles4), and made such calls depend on the right to open the file again. It was taken back.

Also a mapper outside the job. We tried asking in every job. The test of such a mapper then passed, but any file that an outsider has open both ways went on the slow
path: ten appends to it took 6.6 s instead of 0.45 s, at a round trip of 200 ms. That also adds a system call to every read and write, and was taken back.
If the daemon took the stores before a job's batch, one that came during the batch would still undo it. That was not built.

A writer that is stopped in such a write keeps the others who share its offset waiting (vfiles6). That is old for a file that the job has mapped itself, and no fix was tried.
The fix that widened it stays, since it ended a silent loss.

**Cost.** One loop of reads took 7.5 s for 0.7 s, and after 70 such files only 186 of 200 large mappings found room. That question, and round trips for such a file until the job ends.

**Test.** `test_a_job_agrees_with_a_plain_program_that_has_mapped_a_file` and the next, an expected failure, in `tests/system/jobs/test_files_of_plain_programs.py`.
