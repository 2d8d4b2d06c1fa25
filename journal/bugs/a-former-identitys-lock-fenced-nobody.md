# A lock that was taken under a user's former identity fenced nobody

Bug: what remained of remnt1
Found by: the author of the fix for remnt1

**How it showed.** A script on a shared host took a `flock` as `nobody`. New credentials added its user, so their client was replaced and the lock lost. The
script then overwrote the next holder's save.

**Cause.** The new client dropped all notes of its own mount's device, as a new daemon rightly does. It knew a file by inode and device, which old and new
descriptors share.

**Fix.** Each client has its own FUSE node for a file, and `name_to_handle_at` on `/proc/PID/fd/N` shows the node without a request. The replacement renames the
notes that it finds to include its predecessor's node, and fences those who have that node open. A later daemon reads them too.

**Cost.** None unless such a note exists. An earlier release ignores the third part of the note's name.

**Test.** `test_a_lock_that_was_taken_as_nobody_fences_its_holder_and_no_other`.
