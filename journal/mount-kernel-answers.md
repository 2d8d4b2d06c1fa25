# What the kernel answers, or holds, above every file system

Closes B8 as what NFS does too, and the half of sclient7 that is about moves.

## Three stale answers (B8)

These rest on Linux's source. We did not run NFS.

- **`getcwd`** (`fs/d_path.c`) joins the names of the cached entries up to the root, and calls no operation of the file system. So on NFS it shows the old name until somebody on that machine looks the new one up. The daemon does that itself
  when the news comes.
- **`EXDEV` for `ENOENT`.** `do_renameat2` walks to both parents and compares their mounts before it asks for anything else. NFS answers that walk from cached names, so a parent that a colleague has just removed is still found. A serial run has
  both faults, and POSIX lets a call with several faults report any. Nothing is changed, and `mv` then fails to copy.
- **The offset after an append.** NFS asks for the size and then writes there, in two steps, so its offset can miss a colleague's append too, and its bytes can overwrite that; open(2) warns of it. Our window is longer, from the last open, lock or `fstat`, which is
  what close-to-open allows. Our bytes go to the true end.

`tests/system/mount/test_mount_stale_answers.py` asserts each. A second reading accepted all three, also without running NFS. The last is stronger than it says: NFS asks for the size only once its cached attributes have timed out.

## The lock for moves (sclient7)

Linux holds one mutex for a whole file system from before the last look-ups of a rename between folders until its answer. So one that waited for a group that was down held up moves in every volume, against P75.

| Option | |
|---|---|
| Fail every such rename once it has expired, after about 3 s | An election would turn into `EIO` |
| Give `ESTALE`, so that the kernel lets go and walks again | If the first sending was made after all, the second walk gives `ENOENT` for a rename that worked |
| Wait before the mutex | Right, but only if the outage is known and the call looks up a folder on its way |

We built the third, and a narrow form of the first. In a known outage a move confirms each folder on its paths at once, and so waits where it holds nothing. One that has the mutex already is let go with `EIO`, as an
interrupted one is, but only if all of these hold: its batch has expired, its volume has been known to be down for 6 s, another volume answers, and some thread is blocked in a rename. Otherwise it waits, as before.

The kernel does not say who waits for its mutex, so the daemon reads `wchan` of the threads that it may look at, once a second while the rest holds. If the kernel hides `wchan`, the old wait is back.

At first any blocked rename counted, on any file system. A second reading found that of two moves in the volume that was down, the first then failed, where release 0.2 made both. So a blocked rename
now counts only if its latest look-up, or else its starting folder, is on this mount and in a volume that is not down.

**Cost.** In an outage, a round trip for each folder on a move's paths. Otherwise each move between folders is entered in the watcher's list and taken out again.

**Tests.** The last five in `tests/system/volumes/test_mount_with_a_group_down.py`.
