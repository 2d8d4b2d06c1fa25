# On the mount, a rename overtook the file's own writes

Bug: sclient4, bmount2, bmount5
Found by: a tester of the clients

**How it showed.** A program wrote a new netlist and renamed it into place before it closed it. Colleagues opened an empty file. If the daemon was then killed, the old
version was gone and the new one stayed empty. A `link` of an `O_TMPFILE`, which has to come before the close, did the same.

**Cause.** A change of names goes in another stream than the file's writes, and did not wait for them.

**Fix.** It does, and fails if they are lost meanwhile. The `rename` of a folder waits for the mount's unsaved writes in its volume, since nothing says which files are below it.
At first it waited for those of all volumes, and so for a group that was down (bmount2).

Writes that were lost earlier stop it only if the caller or an ancestor has the file open (bmount5), or a log could never be rotated after one `EDQUOT`. See also [folders and jobs](a-file-with-lost-writes-can-be-published.md), and [stores to a mapping](a-rename-overtook-the-stores-to-a-mapping.md).

**Cost.** A round trip or more for such a call, while there are unsaved writes.

**Test.** `tests/system/mount/test_mount_publishing.py`.
