# A watcher heard a job's mkdir as a move

Bug: k21
Found by: the review that listed the bugs

**How it showed.** A program that watched a local folder for `IN_CREATE` never heard of a folder or FIFO that a job made there.

**Cause.** Each was made in a staging folder, so that its inode number would stay true, and moved into place when it was confirmed.

**Fix.** Outside the job's own folders, `mkdir` and `mkfifo` wait and are left to the kernel.

**Cost.** A round trip for such a call after a guess. `test_folders_links_and_modes_do_not_wait` had asserted that there was none, and now
has its outside folders made before the link is cut.

**Test.** `test_a_watcher_hears_that_a_folder_was_created` in `tests/system/local_disk/test_outsiders_view.py`.
