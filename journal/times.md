# The time on a saved file

**The problem.** A client gives a change its time when the program makes the call, so that `stat` needs no round trip.
An independent audit put an edit behind a 40 MB upload. A colleague's `make` rightly built from the old source
meanwhile. The edit was then saved with its first time, looked older than the object, and was never compiled.

Three things must hold together. A source that changes is newer than whatever was built from its old content. A time
that a program has seen stays true, since git and ninja write such times down. And a build that nobody disturbs pays
nothing.

| Option | Outcome |
|---|---|
| The server stamps every change as it saves it | Not built. `make` asks for the time of each object that it has just made, which would be a round trip each |
| Refuse a time that is older than some bound | Not built. No bound is both above a 10 s link's delay and below a 2 ms `cp` |
| Times follow the order of the log | Not built. With 600 builds, every change would be older than somebody else's |
| A change is late if another client has *written* anything since | Not built. The object may be on the colleague's local disk, where no server sees it |
| A change is late if another stream has *read* what it changes since, and is then refused | Not built. Under a header that builds read all the time, every retry would be late again |
| The same, but the sequencer gives it the present time | Chosen: `server/sequencer/timestamps.h` |

This is timestamp ordering, with a table of read times as in CockroachDB. It needed no new kind of guess. A restamped
change adds one more to its inodes' versions, so a program that saw the first time has guessed those attributes wrongly,
and is rolled back. An edit whose time nobody looked at is simply saved. The changes that follow from it are moved along
with it, or the editor's own object would be older than its source.

**The other direction** needs nothing. An object that is saved late keeps its early time, so a source that was edited
meanwhile is the newer. If the edit is saved before the read is confirmed, the build is rolled back. If it falls between
a compiler's read and its write, the object is stale on a local disk too.

## What the rule had to cover

- **Reads that are not guesses.** A miss on the mount and a contended fact are fetched afresh, perhaps from a follower.
  At first the daemon reported those afterwards, so an edit that arrived within that round trip kept its time. Now the
  report leaves with the fetch, and the program waits for both. The mount guesses a folder's listing as it opens it.
- **Renames.** Editors write a new file and rename it over the source. Only the rename is late, so it takes the
  batch's writes of that file with it. If the write was in an earlier batch that had itself waited over 250 ms, the rename touches the file.
  That is the one case in which a time that was seen can change. We judged a needless rebuild better than a missed one, but
  it [could cause a missed one too](bugs/a-late-rename-hid-an-edit.md).
- **Folders.** We first meant to count every look at a folder. But each `cd`, and the start of each job, asks for its
  attributes, and would have rolled back a colleague who makes files there. Only a listing counts.
- **Unrelated processes.** We first moved all of a stream's later changes along. The audit's bystander, which only looks
  at a file of its own, was then rolled back for another process's late change, against promise 4. Each change now names
  its process, and the time of the last change that this has heard of. One number cannot be exact: a process that has
  heard of any later change of the job is moved along too.
- **A watcher** that lists a folder without pause makes every new file there late, and each retry has a new inode number,
  which never counts as contended. After two such failures the job waits for its changes before it shows their times.
- **The mount** saves writes in the background, so `stat` of a file with unsaved writes now waits for them, as on NFS.
- **Clocks.** Skews under 250 ms used to be left alone, which was time enough to hide an edit. A client now never lets
  its times contradict a ping, and the sequencer restamps what lies in the future. What remains is a skew too small for
  a ping to show, of at most the link's delay.

## Local files

A held write to local disk had the same fault, and we had documented it: the supervisor gave the file the time that the
job had seen, so a `make` outside the job that read the old content meanwhile never compiled the edit.

| Option | Outcome |
|---|---|
| Leave every file the time at which its change is made, and let `stat` wait | Not built. Python asks for the status of each file that it opens. And what the job then writes on the share would look older than its local source, in every run |
| Make writes to existing files wait | Not built. A round trip for each line of a log in `/tmp` |
| Tell a reader by the access time | Not built. With `relatime` only the first read of a day moves it |
| Watch each such file with inotify, and restamp a change that an outsider's open has overtaken | Chosen then, and [since replaced](kernel-stamps-local-files.md) |

It is the sequencer's rule again, with the same exception for a rename. We count opens and not reads, or `tail -f` would
overtake every line. The first change that replaces an existing file's bytes waits until the watch is in place. That is
0.1 ms on an idle machine, but while every removal waited too it cost `npm` 6 s on a busy one. A file
that cannot be watched is written directly. inotify does not name the opener, so the job counts its own opens. The kernel
joins equal events that are next to each other in its queue, so an outsider's open within microseconds of the job's own
open of the same file can go unnoticed. The kernel's own times are coarser than that.

## A new sequencer knows of no reads

For one release an edit that was delayed across a failover kept its time, and `make` skipped it for good.

| Option | Outcome |
|---|---|
| Everything stamped before the takeover is late | Tried first. It rolled back the audit's bystander, which appends to a file of its own |
| Clients report their recent reads again when they reconnect | Not built. Of 2,400 clients one is always silent, and then nothing is known |
| Every read goes to the log as a hash | Not built. It is exact, but each `stat` on the mount would wait for an fsync |
| Everything is late but for inodes that the log marks as private to the job | Chosen |

The last logs the exception and not the rule. The mark rides in a row that is being written anyway. Only the first
read of a running job's file by somebody else costs a write. What is left is on the safe side: a change on its way to a
file or folder that others do use is restamped at a failover whether they read it at that moment or not, and a program
that has seen its time is rolled back.

## A clock that is set back

The audit moved a sequencer's clock by five minutes and back. Clients follow within a ping, but the times that they had
given until then lay in the future, and were restamped. We considered a share clock that never steps back. It would keep
one wrong step forward for ever, and slewing it back makes each client's corrected clock jump at every ping. So the
sequencer follows its machine, and for 15 minutes accepts times by the old clock too (`base/setback.h`). The sequencer also
used to pull a file's times back from the future at its next change, which the writer had not foreseen. Our first fix left
them there, and an old test rightly failed: an object would then stay newer than every edit. Now both sides know the rule
(`rewinds_times`). As on a local
disk, an edit just after the clock is set back can be older than an object from just before.
