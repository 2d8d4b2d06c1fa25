# A `link` brought back a file that a colleague has removed

Bug: ledger2
Found by: a tester who checked clients' records against the promises

**How it showed.** One client removes a file's last name. Another's `link` from that name, or from a descriptor, then succeeds if the caller owns the file or is root. Linux gives `ENOENT`.

**Cause.** A link names its source by inode. The servers cannot tell a removed file from an `O_TMPFILE` whose mode has been set, so they let an owner link either.
The mount's second walk, and a job whose source is contended, send no guess of the source's name.

**What failed.** The servers were made to refuse every link to a file that has lost its names, as a flag on the mutation would have them do. The bug's tests then passed.
But a name that always exists began to fail. With a colleague renaming a new file onto it every 30 ms, and a round trip of 20 ms:

| `link` from that name gave `ENOENT` | Before | With the refusal |
|---|---|---|
| Local disk | 0 of 1,879 | 0 of 1,877 |
| Plain mount | 0 of 63 | 40 of 73 |
| Job | 0 of 191 | 39 of 59 |

That is commoner than the bug, so it was undone. Trying again with the new file would starve against such a colleague.

**Fix.** From version 13 the mount's link has a flag, and its source's folder and name (`wire/protocol/named_links.h`). If the file has lost its last name, the servers link what that name now
leads to, or give `ENOENT`. The kernel accepts another inode in its answer. Only a file that this mount has made with `O_TMPFILE`, and has not yet linked, goes without the flag.
A job whose source is contended leaves the link to the mount.

**A wrong guess.** That was not enough for a job. It found the name, its cache then heard of the removal, and it guessed the removed file's access, rightly. It now leaves that to the mount too.

That still left [three ways to a wrong refusal](a-busy-name-had-no-links.md).

**What remains.** If the daemon cannot see the call, or the source is no regular file, no name is sent. A link that races with a replacement then gives `ENOENT`, as it rarely does on Linux.

**Test.** `tests/system/files/test_links_to_removed_files.py`.
