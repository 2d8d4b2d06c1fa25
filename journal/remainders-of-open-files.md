# Four remainders about open files

Closes tdesc2, tcp1 and alast3. files3 stayed open.

## A splice lost bytes at a quota (tdesc2)

The entry named a descriptor that a job's processes share, for which the runtime [read the pipe and then wrote](hand-over.md#three-remainders-and-how-they-went).
Trying the other kinds showed that a process's own descriptor and an inherited one lost the 40,000 bytes too. There the kernel made the call, the mount took the bytes at once,
and the runtime's own close or `fsync` then failed the call.

| Option | Outcome |
|---|---|
| Look with `tee`, write, and then take what was written | Not built. A second reader can take the same bytes in between |
| Give the offset to the kernel, and let it splice | Not built. It sets the offset a round trip after it has read it, over a sibling's write |
| The kernel splices at a given offset, through a descriptor of the mount with `O_DSYNC` | Chosen, for the job's own files. The kernel holds the pipe until the servers have answered, and takes only what was saved |

A shared offset is claimed first, as for a direct write to a local file. Siblings are kept from it from before the wait for their earlier writes, or one that writes every 3 ms would never let the splice begin.
At first that also stopped a sibling between the pieces of a long write, for whose end the servers then kept the splice waiting 15 s. Now that write ends first.
Each call costs a round trip, as it did.

A second reading found two losses in that, and a wait.

- An inherited file whose mode no longer lets the user write cannot be opened again. It went the old way, and lost its bytes even without a quota, since the servers refuse that write.
  Now no inherited file is opened again. An `ioctl` has the mount save the thread's writes through it before it answers them.
- The new path did not recall the job's mapped copies of the file. A sibling that made no call missed the spliced bytes, and its next store was lost.
- If a sibling is killed within a long write, the splice waits until the servers give that write up, as a colleague would. One of two such runs took 17 s for 2. Nothing is lost, and we left it.

## Two closes changed places (tcp1)

The kernel closes a socket when the last checkpoint that has it ends. [We had thought](tcp.md) that the supervisor must keep every socket to order that.
It is enough that a close or an exit waits if the process has a socket and an earlier visible close is still held. The first close of a batch is free, and after one wait the process is committed, so the rest cost no round trip.
A server that writes to the share between its closes waits at each. Its 40 peers saw their ends within 2.8 s over 60 ms, both before and after.

## Names of removed files (alast3)

**Local files.** `$TMPDIR` and public folders were right already, since the supervisor opens a new file by its name. Only a folder that is declared private gave the program the nameless description. That special case is gone.

**Folders of the share.** The path was inferred from the text of the last `chdir`. Now the job remembers the name of each folder that it passes on the way to one that it opens or enters, and of each that it removes.
We had feared the cost for every removal. It is one entry in a table, for folders only. The table holds about a million names, and the link of a later folder gives `ENOENT`.
A second reading found wrong names for a folder that a colleague removes: the one before the job's own `mv`, or that of a `mv` which had been rolled back. A move now notes the new name, and a rollback strikes out
those that its processes noted. The table stops at 64 MiB, of the job's 2 GiB. That reading also checked that `simulate-job` allows exactly one block for each name, so it still finds any other leak.

## A mount is made read-only under a job (files3)

Only a real open file refuses a remount. So we gave each writable file a placeholder that is open for writing on its mount, under a name for which the daemon answers without the servers. The bug's test then passed.

| | Before | With real writers |
|---|---|---|
| Making and closing a file, three runs of 3,000 on a busy machine | 15, 21 and 53 µs | 72, 85 and 121 µs |
| An `open` while the daemon restarts, and a `close` after it | Work | `ENOTCONN` |
| An outsider reads the file through `/proc` | Refused | Zeros |

The last two could be mended. What cannot is that an `open` under a wrong guess would refuse the remount too, which shows a guess to an outsider. If the supervisor opened the writer once the guess is confirmed,
a remount within that round trip would still succeed under an open file. Only a wait at every such `open` is exact. The attempt was removed. [A later one](mount-writers.md) accepts that refusal.
