# The users of a shared host had the same cached pages

Bug: s16
Found by: the review that listed the bugs

**How it showed.** A user who had a file mapped when its folder was closed to her went on seeing what the owner wrote,
changed what the owner read, and had her bytes saved under the owner's name.

**Cause.** A FUSE node's number was the file's inode number, so all users had one inode in the kernel. A fault on a cached
page asks the daemon nothing, and dirty pages are written back through whichever open file the kernel picks.

**Fix.** A regular file has a node for each user (`src/client/fuse/user_nodes.h`). The kernel has one entry for each name,
and an entry that passes to another node shows as "(deleted)" in `/proc/PID/exe`, which would break any tool that two users
run and that finds its own files that way. So a version of a file that is run has one node for all. Nobody can write through
it, and it shows a later version only while all who have it open may still read the file. A mount for each user would be
cleaner, but needs a mount namespace for each login, or another path for each user.

**Cost.** Memory for each user's pages. When users take turns at a file, the kernel drops the pages of whoever does not have
it open, and looks the name up twice. `/proc/PID/fd` shows "(deleted)" for an open file that another user has since looked
up. Two users' shared mappings of one file are no longer the same memory.

**Test.** The three tests of a user who is shut out and has a mapping, and `tests/system/shared_host/test_shared_host_kernel.py`.
