# A change to a contended folder failed with `ESTALE`

Bug: score2
Found by: a tester of the core promises

**How it showed.** In a folder that a colleague kept changing, about one in a hundred of a job's `mkdir` and `rmdir` calls failed with `ESTALE`, if another of its processes
worked on the folder above. A lock folder was then left behind.

**Cause.** Such a call goes through the mount, by the folder's number. The kernel must move the folder there from wherever it last had it, and cannot while the other call
has the folder above locked. Only renames tried again.

**Fix.** Any call that names a file so and gets `ESTALE` starts over, up to 50 times.

**Cost.** Round trips, in that case only.

**Test.** `tests/system/rollback/test_contended_folders.py`.
