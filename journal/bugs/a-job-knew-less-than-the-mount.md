# A job missed the size of its output, and the pid of a lock's holder

Bug: files8
Found by: a reading of the known deviations

**How it showed.** `fstat` of standard output, a file of the share, missed a colleague's change even after the job had opened that file. And `F_GETLK` gave no pid for a holder on the same mount.

**Cause.** The first is answered from the kernel's memory, and a job's `open` does not pass through the kernel. The second is answered by the servers, which know no pids.

**Fix.** Such an `open` ends that short cut, as a write does. For a holder outside the job the mount is asked too, and its pid is taken if it tells of the same lock.

**Cost.** A round trip for each later `fstat` of standard output, in a job that has opened any file that it uses through the mount. Two more for an `F_GETLK` that finds an outsider's lock.

**Test.** `test_the_size_of_standard_output_counts_what_a_colleague_had_added_by_the_last_open_or_lock` and the next, in `tests/system/files/test_file_deviations.py`.
