# An open file has one owner

Closes uclient3, tclient8, cfiles2, vfiles2, vfiles6, xlast1, most of files3, and five faults of inherited descriptors that had no id.
uclient5 and the watches of files3 are clean refusals, and their tests now assert that.

## The problem

A job keeps its files' offsets in its own memory, and their locks in its own stream. A plain program such as `sudo` has the kernel's offset and the mount's locks.
The offset could pass from one to the other, and a lock could not. So a locked file was split in two, and each earlier fix had only narrowed when.
Other calls borrowed the offset for a while, in a process that could be stopped or killed.

| What a user saw | Cause |
|---|---|
| `{ flock 1; sudo echo one; echo two; } >log` saved only "two", and `sudo flock -u 9` did nothing | The split |
| An `fcntl` lock ended when a child started `sudo`, and a colleague's update was overwritten. A process was refused its own lock | It was two owners, one for its own descriptors and one for the kernel's. The runtime's closes ended the second's locks |
| A killed `sendfile` had its bytes overwritten. A stopped process kept its siblings from their output | The loans |
| `ftruncate` at the offset cut a file from 5,010 bytes to 10 | The kernel had not heard of the job's own append |
| A write of 100,000 bytes had another's line in the middle | It was held as two records, and the first was written alone |

## The changes

| Change | What it ends by itself |
|---|---|
| `Mutation::kTakeOver` changes the owner of locks in one step. The mount sends it for an ioctl | The split, the refusal to send a locked file, and the epoll set by which the supervisor watched for an outsider's last close |
| The supervisor finishes a hand-over. A process only opens the file and freezes it, in one step under the job's lock | xlast1 |
| Holders are counted after the hand-over too, and the last close is an effect that later changes wait for | vfiles2 |
| A process's `fcntl` locks on the share are always the job's, whatever the descriptor. A plain program's launcher takes them over | The lost and the refused lock. Such a process can now be checkpointed, too |
| A copy from outside is made by the job's own reads and writes | cfiles2, and its `EXDEV` |
| A write through the mount hands its description over | vfiles6 |
| A process that is stopped inside a direct write to a local file is let finish it, and then stops itself again | The same hang on local disk |
| An inherited folder, and one that is handed over unread, is listed by the kernel | Its second offset |
| An `fstat` before each append through the kernel | The wrong offset |

## Options

- **Give up the lock and take it again.** A waiting colleague gets in between. Going through a shared lock still lets a reader in.
- **Let the mount act in the job's stream.** No change to the servers, but two senders would have to number one stream's batches, and the stream outlive its job.
- **A flag for the take-over.** An older server ignores unknown flags, and would have taken a lock. It refuses an unknown mode with `EINVAL`, so no version needs asking. The locks then stay the
  job's, as a folder's always do, since the kernel tells the mount nothing of those.
- **Make the hand-over an effect in the journal.** Effects are made before their batch is confirmed. A later one can still fail, and take back a read that had moved the offset.
- **Have the supervisor open the file too.** That open waits for the job's own lease on the file to be broken.
- **Refuse `sendfile` and `splice` with `EINVAL`.** `cat` and `cp` cope, but a program that works today might not. Handing the target over to the kernel's own copy is no cure either: that does not lock the offset, and
  overwrites a sibling's write on any file system.
- **Make every `fcntl` lock the kernel's once one is.** Every close that the runtime makes for itself would have had to be hidden from the mount.

The mount used to release a closed file's lock only after all its job's batches so far. The next one may be asking for that very lock, so it now waits only for those from before the last close.

## What it costs

The mount takes over a lock in a round trip, and frees it in another. After the job's last close of a handed-over file of the share, its next change waits for that close. Listing an inherited folder waits.

| Median seconds over 60 ms, on a busy machine | 0.2.0 | Now, with this release's other changes |
|---|---|---|
| `ahead run true`, 15 runs | 0.028 | 0.031 |
| `setpriv echo a >out`, and then a change to the share, 5 runs | 0.24 | 0.26 |
| `(flock 9; setpriv true) 9<lock`, and then such a change, 5 runs | 0.31 | 0.46 |
| `{ cat <&3; echo; } >out` with 20 MB inherited, 3 runs | 11.2 | 0.44 |

## What a second reading found

- **With 0.2.0's servers a lock was lost silently.** It stayed the job's, and so ended while a plain program's daemon or the receiver of a descriptor still had the file.
  Now a job on such servers hands a file over before its first `flock` or OFD lock, which is then the mount's and never has to move. That costs round trips until the upgrade is done.
  0.2.0's watch for the last close could not be kept, since the supervisor now holds the same open file. If a volume turns out to be older than any that the client had met, the job ends with a message.
  A plain program still gets `EAGAIN` for its own `fcntl` lock there, as in 0.2.0, and keeps it. `test_locks_on_older_servers.py` needs 0.2.0's programs.
- **An unlock no longer saved the job's mappings** once the lock had been handed over, so the next holder read old bytes of another file. A lock on an inherited descriptor never had. Now both do.
- Nothing came of fencing after a hand-over, three failovers under contended hand-overs, or kills of the process and of the job at every 2 to 4 ms of one.

## Three remainders, and how they went

- **A partly listed folder kept a second offset** (files3). The job's offsets are hashes of names, and the mount's are places in a list. Giving the mount hashes everywhere would have
  deleted its table of places, but a 32-bit program gets `EOVERFLOW` for such an offset. So only a folder that is handed over part way is switched, by an `ioctl` with the job's seed.
  The old test passed even while that `ioctl` was being refused, since "." and ".." have the same offsets in both orders. The new one has twelve names.
- **A `splice` from an outsider's pipe took bytes that it then failed to write** (tdesc2). Peeking by `tee` would double or drop bytes silently when the pipe has a second reader.
  To a local file the kernel now makes the call, which is exactly what happens outside a job. To the share it is still a read and a write, since the kernel's own would leave
  the offset unlocked for a round trip. But a read-only mount and `ulimit -f` are asked first. A full share is then reported after the bytes have left the pipe, as on NFS, which takes them into its page cache.
  **A second reading rejected that last step**, so tdesc2 is listed again. On NFS the call that takes the bytes succeeds. Ours fails, so a program that makes room and tries again leaves a gap.
  At a quota, 40,000 bytes stayed in the pipe on the plain mount, and none in a job.
- **`fdinfo` told of the placeholder** (proc1). We had thought that one `peek` could not give another process's offset. It gives the table's entry, whose description is in the job's memory.

## What remains

The kernel still does not know of a job's own open files, so their mount can be made read-only. One real writer for each mount would refuse that for too long, and was not built.

**Tests.** The differential test has the operation `plain` and inherited files, and the recorder the trial `handover`. Also `test_descriptors_with_kernel_offsets.py`, `test_files_of_plain_programs.py`, `test_locks_and_plain_programs.py` and `test_rare_file_calls.py`, in `tests/system`.
