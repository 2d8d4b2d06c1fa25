# A job misses a mount that is made inside the share while it runs

Bug: admin5

**How it showed.** The job goes on reading and writing the folder that the mount hides.

**Cause.** `ahead run` reads the mount table only when it starts (f5).

**Fix.** Open: none has been tried. The supervisor could watch `/proc/self/mountinfo`, but would hear of a mount only some time
after a process had. An exact fix polls that file in the runtime, after each input from outside the job, and would cure k19 too.

**Cost.** None.

**Test.** `test_a_job_sees_a_file_system_that_is_mounted_inside_the_share_while_it_runs` in `tests/system/test_job_paths.py`, an
expected failure.
