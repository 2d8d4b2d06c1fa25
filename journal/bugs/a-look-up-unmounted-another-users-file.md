# On a shared host, a look-up unmounted what another user had on a file

Bug: known16
Found by: the review that listed the bugs

**How it showed.** Alice's sandbox had a bind mount on a file. Eve's `ls -l` took it away, and the sandbox then wrote the file that it was to hide.

**Cause.** Each user has a node of their own for a file, and the kernel has one entry for its name. When a look-up gives another node, `d_invalidate`
detaches the mounts on that entry.

**At first.** The target of `mount` or `move_mount` gets one node for all users (`client/fuse/covered_files.h`). At first that was a program's node, which serves one
version and no writer, so any write, and any read after one, still ended the mount. The name now keeps its node for as long as some mount table shows a mount on
it, or the call that makes one is under way. Writes pass by that node's pages, as they do through another user's descriptor.

From Linux 6.6 on, a descriptor for both reading and writing can be mapped whatever the daemon says, and could then store to pages that other users read, even after
its user is shut out. So that open gives `ETXTBSY`, if the mounter may write the file and so could destroy it anyway. A mere reader must not be able to close a
file to its writers, so their mount ends instead.

**What was weighed.** To give the others Alice's own node would need no notice of her mount. But then her watch would hear them, and pages that they fill would
be hers to read after she has lost the right. To mount again behind each writer would leave the file bare for a moment. Passthrough could lead an open of the common
node to the user's own, but the kernel refuses a backing file on the same file system.

**What remains.** That reader's mount. A target that is named through a symlink or `/proc/self/fd` is not recognised: it is looked up by an ordinary open, which
could as well be for a bind mount's source, and that must be writable. The node is given up when somebody who has it open is shut out, or they would read on. Kernels
that drop a name when it is refused to one user also unmount what is below it; Linux 7.3 did not, in a trial of six kinds of refusal. A mount of the share for each user
would end all of these, but [needs a namespace for each login](../one-mount-for-all.md).

**Fix.** [One inode for all users](../one-inode-for-all.md), so no look-up gives another. The kernel also refuses a stranger before it looks a name up.

**Test.** `tests/system/shared_host/test_shared_host_neighbours.py`.
