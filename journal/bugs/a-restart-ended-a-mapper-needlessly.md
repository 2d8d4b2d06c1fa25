# A restart ended a job whose stores were all safe

Bug: rerec2
Found by: a tester of recorded histories under faults

**How it showed.** A job that held no lock ended with 125 and "stores to a mapped file may have gone with it" when its daemon was killed. A colleague had written another page meanwhile. It ended even if `msync` had saved all its stores.
A job that was alone on the share ended too, if it had grown the file with `ftruncate`, and the daemon was killed during its `munmap`.

**Cause.** Read, not confirmed. `copy_stores()` in `src/run/runtime/mm/dead_mount.cc` cannot tell a stale page from stores, and ends the job if any page differs and the file's time has changed.
In the lone case the failed write-back has cleaned the page. Which of the three conditions then ends the job was not traced.

**Fix.** The daemon [notes what each page was given with](a-restart-ends-some-writable-mappers.md), so the job knows its stores.

**Test.** `test_a_mapper_outlasts_a_restart_during_which_a_colleague_writes` and `test_a_lone_mapper_outlasts_a_restart_while_it_unmaps`, in
`tests/system/restarts/test_shared_files_across_restarts.py`.

**Wrong guesses.** It first seemed to need a colleague.
