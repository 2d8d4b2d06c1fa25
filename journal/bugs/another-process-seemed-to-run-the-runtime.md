# Another process of the job seemed to run the runtime

Bug: chan3 (one case)
Found by: a review of the known deviations in docs/system-calls.md

**How it showed.** `readlink /proc/$$/exe`, by which a script asks which shell runs it, gave `ahead-runtime`.

**Cause.** The kernel runs the runtime, and only a process itself knew where its program lay.

**Fix.** The job's record of what a process runs, which `fork` copies and a rollback restores, now says where that is. A look at another's `exe` goes by it, as one at the
process's own does. A local path of over 127 bytes does not fit, and one through `/proc` means nothing to others, so those are as they were. So is
what the link leads to, if the kernel does not have that file at that local path, or the job holds a change to it.

**Cost.** About 150 bytes for each process and checkpoint.

**Test.** `test_a_scripts_children_can_name_read_and_run_its_shell` and the case `program_of_another`, in `tests/system/processes/test_process_deviations.py`.
