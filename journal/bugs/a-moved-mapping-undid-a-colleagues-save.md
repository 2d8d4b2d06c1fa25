# A mapping that moved to a new mount undid a colleague's save

Bug: rerec1
Found by: a tester of recorded histories under faults

**How it showed.** A job had a writable shared mapping, and had only read it. Its daemon was killed and started. A colleague wrote to the file, with `fsync`, while the job moved its mapping.
The old bytes came back on the servers, and the job ended with 0. The window lasts as long as the new daemon takes to fetch the pages. The test deletes the cache to be sure of that fetch, but one run without the deletion lost the write too.
It takes no race if the colleague writes while the daemon is down and puts the file's time back.

**Cause.** Read, not confirmed by a patch. `move()` in `src/run/runtime/mm/dead_mount.cc` takes the file's status before `copy_stores()` reads the new pages, and that compares only the modification time.
Both content versions that it compares are from before the restart, so a clean, stale page passes for stores, and is copied.

**Fix.** None yet. Ask the servers for the content version after the new pages have been read, and copy only if it is still the old one. Until then, copy no clean page.

**Test.** `test_a_mapper_that_never_stored_undoes_no_save_of_a_colleague`, in
`tests/system/test_shared_files_across_restarts.py`.

**Wrong guesses.** A second mapping of an open file, made after the colleague's write and before the restart, lost nothing.
