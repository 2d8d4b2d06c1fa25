# A close that outlasts an outage

Bug: watch1

**The problem.** A hot directory takes a file away at `IN_CLOSE_WRITE`. The news of a close was sent once, and no server kept it. So the event never came if the watcher's client
or the writer's was cut off just then, or if the writer's daemon stopped, and the file stayed there for good. Every other event is made up for by comparing the watch with the servers,
but a close leaves no trace in an inode.

**What we do.**

1. The sequencer stores each file's last close: the content's version, the inode's version and the time (`ClosesRow`). It counts only while the content still has that version.
2. The writer's client sends closes as a request, one at a time for each volume, and repeats it until it is answered (`CloseReports`).
3. It notes what it owes in a file, for the next daemon (`CloseNotes`). That includes the files that jobs have written and may still have open.
4. A watch's regular check, which also follows every gap, asks for the stored closes with the inodes. Each entry of a watch remembers the last close that it has dealt with, so none is told twice.

**Why it is never early.** A stored or noted close was a true close of exactly that content. The only thing inferred is that a job's file is closed after a restart. The new daemon holds those files back
until every job of the old one has rejoined or died, and counts each that rejoins as a writer of all of them, until its surveys show otherwise.

| Where to keep a close | Verdict |
|---|---|
| In the inode's row | The simplest. But each written file's row goes through the log twice, a snapshot keeps a copy of it, and an incremental backup lists it again |
| A row for each file | One more row for each file, beside its inode, name and content |
| A row for 32 neighbouring numbers | Chosen. A client takes its numbers in order, so the 4,400 files of a full build add a few hundred rows to 13,000 |
| None: a file is closed once its writer's stream has ended | Free, but `ahead shell` is one stream all day |

**What is not reported.** A file that a plain program still had open when its daemon ended, as far as that daemon had heard. The program gets errors from then on and cannot finish the file,
so a hot directory would take half of it. The notes are not synced, so a machine that loses power while it is cut off can lose them.

**Wrong guesses.**

- That a stopping daemon could note closes to its very end. The mount lets go of its open files as it is torn down, which looks just like their being closed.
- That any stored close since the watch was set is owed to it. A file that was closed elsewhere and moved in afterwards gives no such event on a local disk. So the row has the inode's version, which is compared with that of the name.
- That the notes of running jobs show which have rejoined. A job first connects from `ahead run` and rejoins from its supervisor, so its first note lasted as long as the job. The note now names its stream.
- The time of a close was said to be by the share's clock, but was the writer's own. It is now corrected.

**Tests.** `tests/system/watches/test_closes_in_an_outage.py`.
