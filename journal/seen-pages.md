# A page never overwrites bytes that it has not seen

Closes keep4.

**The problem.** The kernel saves a mapping's page whole. Two machines that each lock their own record of one page, and map the file afterwards, undid each other's stores with no error.
[Marked locks](bugs/a-lock-before-the-mapping-kept-no-machine-out.md) keep a mapped file to one machine, but `mmap` and a store send no request, so no rule about locks learns of them in time.

| Option | Outcome |
|---|---|
| Copy each page, and save only the bytes that differ | Built earlier, and undone. It mixed a store with a colleague's write, and 4 MiB took 1.27 s for 0.13 |
| Guess that the file has the version at which its pages were last dropped | Tried. It gave needless errors, since a busy page is filled again before the drop is over |
| A version for each page | Tried. Any change by a colleague, anywhere in the file, refuses every dirty page. So does a job's append on the same machine, which goes round the mount |
| **A version for each page, and a hash of what it was filled with** | Chosen. The version makes the usual save one batch. If that guess fails, the hash says whether the bytes under the page have changed |
| The servers compare the bytes | Would need no second try, and could cover every file. But the sequencer judges a batch before it has any content. Not built |

A refuted batch is looked at by a thread, as a possible append already was. Pages that clash are set aside and count as a loss, and the batch's other writes are sent again.
A comparison cannot miss a change: if a colleague has put the same bytes back, there is nothing to overwrite. The hash is forgotten when this mount's own write changes a part of the page, or that would no longer hold, [unless the page was filled with that write](bugs/a-page-was-refused-for-its-own-machines-write.md).

**Only files of which this machine has locked a part.** Farm jobs that fill their own slices of one mapping change the file all the time, and would refute each other's guesses for ever. For the same reason a page is given up after 32 tries.
A job's locks do not pass through the mount, so the daemon notes their files as the job's batches go by. Counting any lock of the writer's would have needed no such table, but would have taken in a farm job that had once called `flock`.

**What a first draft got wrong, by reading.** It guessed the page's version plus the count of writes ahead of it in the stream. A page that is filled just after one of those is saved counts it twice, and a colleague's write would then make the guess true.
The guess is now the stream's own expected version, or one that cannot hold.

**Cost.** One guess in each batch of such pages, and a hash of each page that is filled while the file is open for reading and writing. The table holds 262,144 pages of a file, and is emptied when full.
A page that it has forgotten is refused once anybody else has written. Two machines that store to one page now get `EIO`, even where the last to save would have been right.

**Tests.** `tests/system/mmap/test_pages_over_unseen_bytes.py` makes the clash with a cut link, so it needs no race. On the release before, the colleague's record was lost in all four cases. LMDB's tests had been skipped for want of its library, and pass.
