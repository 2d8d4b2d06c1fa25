# Two renames of one file both succeed through a gateway

Bug: kernel1
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A program behind the gateway and a colleague both claim a task with `mv task taken`. Both are told that they succeeded. With different new names, exactly one is.

**Cause.** The gateway's kernel looks up `task`, the colleague's rename is saved, and the kernel looks up `taken`. It finds one inode under both names, so `vfs_rename` returns 0 with no request.
The ordinary mount guards against that in `Walk::notice_move` and `met_source_again`, but a gateway gives each request a new `Walk` (`Request::walk`). That is from reading; the window's measured width fits it.

**Fix.** The gateway keeps each thread's last look-up. If the next finds the same inode under another name, and the first name has gone, it has the caller try again: by `EAGAIN` for the NFS server, and `ESTALE` for a
local call. The kernel repeats a failed look-up of a cached name at once, so the refusal stands until the thread has asked something else. The ordinary mount's stand-in would not do, since here a node's number is in NFS handles.

**Cost.** A round trip when a thread looks up two names of one file in a row.

**Test.** `test_of_two_renames_of_one_file_only_one_succeeds` in `tests/system/mount/test_gateway_rivals.py`.
