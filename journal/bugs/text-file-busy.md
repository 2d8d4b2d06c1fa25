# A program that a job had installed could not be run yet

Bug: f9
Found by: the review that listed the bugs

**How it showed.** `ETXTBSY`, after the job had said that it was built, or after `ahead run` had returned.

**Cause.** A new local file was made through a writable descriptor, which the supervisor and the maker's checkpoints kept.

**Fix.** That descriptor is replaced by a read-only one at once, and writes go through the description that the supervisor
opens and closes in order. `ahead run` returns only when spent checkpoints are dead. A process that has waited has the file open for real,
and so have its checkpoints. It is now treated like one with a socket: what follows its `close` or its exit leaves only when they are dead.

**Cost.** Two more calls for each new local file, and a few milliseconds at a job's end. A process that has a local file
open for writing shares no checkpoint with others.

**Test.** The two `test_a_local_program_can_be_run_once_...` in `tests/system/files/test_file_details.py`. The test between
them has a process that waited.
