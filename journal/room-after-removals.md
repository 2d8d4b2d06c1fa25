# When to sweep after a removal

**The problem.** Only bytes written called for a sweep. Somebody removed 1.5 of 2 GiB, and the room came back 144 periods later, which is a day.
A sweep reads every inode and every chunk's row, so it cannot simply run more often.

| Option | |
|---|---|
| Count references to chunks, and free them at once | What is erased would rest on counters, and not on the rows alone. [Packs](packs.md) chose against that |
| Watch the volume's usage fall | It falls at the `rm`, but the content lives for `orphan_grace`, or as long as the file is open. The sweep would come too early, and then not again |
| Have each server read an inode's row before it erases it | No change of format, but a read from the disk on the thread that feeds the store, and a restart forgets the count |
| **The sequencer counts the bytes of what it erases or truncates, in the volume's usage row** | Chosen. It has the inode in hand. Every server and the standby get the count with the log, and a store remembers the count at its last sweep |

Deleting a snapshot erases one row, so the sequencer does not know what that frees. When a snapshot has gone, each server scans the table of old inodes and adds up those that no snapshot shows.

Both figures are upper bounds, since files share content. So a sweep can be in vain, and such sweeps are held to a tenth of the time, and to one a minute by default.
The count only chooses the moment. What a sweep erases is decided as before, so nothing new can be lost by it.

## What is left of the wait

| | By default |
|---|---|
| `orphan_grace`, for whoever has the file open (P52). A truncation and a snapshot's deletion have none | 10 minutes |
| Erasing the inodes | 20,000 a second |
| The sweep, and copying what is live in the emptied packs | Under 0.1 s for 66 MiB. A large store was not measured |
| A reader's older view. A client that truncates a file has the sequencer keep one, in case the same blocks come again | Up to a minute |

We had not expected the last. The first test of a truncation saw its packs retired on time, and still on the sequencer's disk 60 s later.

Not changed: garbage that is spread thinly over the packs stays until it is half as much as what is live, or half of the free room. Overwriting a file in place counts as writing, and not as a removal.
