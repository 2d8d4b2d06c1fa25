# What reading the code found

**The problem.** The runtime had passed a hundred thousand simulated jobs, 1,400 seeds of random calls, and the audit's
twins. But those make the calls that their authors thought of, with small files, from a shell's usual descriptors. So
somebody who had written none of it read the runtime, the job, the supervisor, the mount, the cluster, the simulators
and the audit line by line. Each suspicion was first made to fail against the same script on local disk; the cases are
in `tests/system/jobs/test_rare_uses_of_common_calls.py`.

Nearly all that was wrong answered to one of four questions.

| Question | What it found |
|---|---|
| What happens past a buffer's end? | A read of a local file with held writes stopped at 1 MiB; `readv` and `writev` at 4. Reading needed a free descriptor |
| What does the runtime do in two steps that the kernel does in one? | `fallocate` looked at the size and then set it, which cut off a sibling's appends: 388 bytes in one run. `truncate` opened and closed the file, which ended the caller's locks. A process wrote to a local file directly just as another began to hold writes for it |
| What does a job get from outside? | An inherited file of the share kept its old offset, so the next writer overwrote the job's bytes. An inherited folder did not show the job's changes. Two eventfds share an inode, and so shared their output. With standard error closed, the daemon's socket took its number. `ulimit -f` was ignored for held writes, and `ulimit -v` counted the runtime's 4 GiB |
| How long does a record live? | A parent that ignores `SIGCHLD` could return from `vfork` after its child's record had been used again, and get another's pid. Threads that polled as their process ended left theirs for good |

Besides those, a held write with `O_DIRECT` ended the job, `stat` of the job's own log lagged, and a held creation had
no name in `/proc/self/fd`.

**One was found by a test's being slow.** The test for `truncate` took 9 s, and made 313 rollbacks. A child's lock was
refused, and it went back with its parent, which had heard from it on an old checkpoint
([cheaper-checkpoints](cheaper-checkpoints.md)). Born again, it had forgotten the refusal. The file was new each time,
so its lock never got hot. Only a cut that happened to fall in between ended that. A parent that has gone back now takes
a checkpoint of its own, and the same test has 4 wrong guesses.

**Wrong guesses.** We expected a mapped small file to show the next chunk of the cache after its end; the cache already
keeps such chunks off page boundaries. And the first fix for `fallocate` left one byte missing on local disk, which is
how the race with held writes came to light.

The mount and the cluster gave one small finding between them, an append that waited unsent. Both leave far more to the
kernel and to etcd than the runtime can. The server, the client, the network and the administrator's commands were read
next, and gave none.

**New code.** [Borrowed mappings](borrowed-mappings.md) were read within minutes of their landing, with one question:
who can learn of a store, or make one, without a call by its process? Of 17 scripts written from that reading, six
differed from local disk in ways that no document allowed, for five reasons. A flag in other shared memory told of a
store that was still private; a `vfork` child waited for ever for a file that its sleeping parent held; `SIGALRM` lost
stores; `fstat` missed them; and giving the file back needed a free descriptor. All five are fixed. Two more were stores
by the kernel into guarded memory: it could not mark a dead holder's robust mutex, and `getrandom` failed. Since then
only semaphores are guarded.

**The rest of the tree** was read last: the store, the protocol, the logs, the etcd client and the lab.

| Question | What it found |
|---|---|
| What is left if this stops half way? | A sweep could leave a patch that was later taken for damage ([server-storage](server-storage.md)) |
| How large is this message once it is decoded? | Requests were limited to 2 MiB for that reason, but a batch has lists too. 32 MiB of empty omissions, a few KB on the wire, would decode to 800 MB |
| What else contains this word? | The lab took a lone server's "already in use" for "ready" |

Giving every command odd arguments found that `ahead backup` put its file in place of a device that it was told to write
to, and reported success. Running the documents' commands showed two untruths. The recipe for a cluster that has lost
most of its disks failed if a server had ever been added or removed, and `ahead run` did not start in the 4 GiB of
address space that it was said to need.

The same reading gave the server, the client and the supervisor their subfolders, when each had passed 40 files.
