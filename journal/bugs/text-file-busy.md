# A program that a job had installed could not be run yet

Bug: f9

**How it showed.** `ETXTBSY`, after the job had said that it was built, or after `ahead run` had returned.

**Cause.** A new local file was made through a writable descriptor, which the supervisor and the maker's checkpoints kept.

**Fix.** That descriptor is replaced by a read-only one at once, and writes go through the description that the supervisor
opens and closes in order. `ahead run` returns only when spent checkpoints are dead. A checkpoint of a process that had
waited, and so had the file open for real, can still outlast a line of output by a moment.

**Cost.** Two more calls for each new local file, and a few milliseconds at a job's end.

**Test.** The two `test_a_local_program_can_be_run_once_...` in `tests/system/test_file_details.py`. The test between
them shows what is left, and is an expected failure.
