# A mapping that moved to a new mount undid a colleague's save

Bug: rerec1
Found by: a tester of recorded histories under faults

**How it showed.** A job had a writable shared mapping, and had only read it. Its daemon was killed and started. A colleague wrote to the file, with `fsync`, while the job moved its mapping.
The old bytes came back on the servers, and the job ended with 0. The window lasts as long as the new daemon takes to fetch the pages. The test deletes the cache to be sure of that fetch, but one run without the deletion lost the write too.
It takes no race if the colleague writes while the daemon is down and puts the file's time back.

**Cause.** `move()` in `src/run/runtime/mm/dead_mount.cc` took the file's status before `copy_stores()` read the new pages, and that compared only the modification time.
Both content versions that it compared were from before the restart, so a clean, stale page passed for stores, and was copied.
By reading, the copying also compared every page anew, so it would have undone a write that came after the check.

**Fix.** The job first notes which pages differ, and then asks for the file's times, the change time included, which nobody can put back. It copies only the noted pages.
If the file has changed and one of them still differs, the job ends. The mount does not tell the content version, so the change time stands for it.

**Cost.** Such a job now [ends with 125](a-restart-ends-some-writable-mappers.md), though it has no stores. By reading, so does one that has unsaved stores if only the file's mode or links change during the restart.
A page with stores is still saved whole, as on the mount.

**Test.** `test_a_mapper_that_never_stored_undoes_no_save_of_a_colleague`, in
`tests/system/restarts/test_shared_files_across_restarts.py`.

**Wrong guesses.** A second mapping of an open file, made after the colleague's write and before the restart, lost nothing.
