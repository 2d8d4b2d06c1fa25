# A `link` brings back a file that a colleague has removed

Bug: ledger2, open
Found by: a tester who checked clients' records against the promises

**How it shows.** One client removes a file's last name. Another's `link` from that name, or from a descriptor, then succeeds if the caller owns the file or is root. Linux gives `ENOENT`.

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

**What is left to try.** A link that names its source by folder and name, which the servers resolve. That changes the protocol, and the kernel asks the mount to link an inode and not a name.
The descriptor's case alone needs the mount to remember which open files it made without a name, and to guess the access of all others.
