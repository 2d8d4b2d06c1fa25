# A watch crashed a running program that a colleague overwrote

Bug: mnt16
Found by: a tester of the mount

**How it showed.** The program died of `SIGBUS` if its folder was watched, and lived if not.

**Cause.** The echo looked the file up. The reply had the new size and time, for which the kernel drops the file's pages.

**Fix.** The inode's attributes are invalidated just before such a reply, which makes the kernel ignore those in it (`spare_running_program`).

**Elsewhere.** Any `stat` by path gives the same reply, and that is the first thing that a watcher does. It is now spared too, and still shows the new
attributes.

**What remains.** To open or run the new content on that machine does drop the pages, since both versions have one inode in the kernel.

**Cost.** None for a file that is not open.

**Test.** `test_a_watch_on_its_folder_does_not_crash_a_running_program_that_a_colleague_overwrites`, and the last in `test_unlistable_directories.py`.
