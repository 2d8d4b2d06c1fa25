# The kernel stamps local files

Closes files7, k10, and the size of a log in files4. It replaces the watch that [times.md](times.md#local-files) chose.

## The problem

A held write to a public local file is made up to a round trip after its call, and the job showed the time of the call. An inotify watch tried to defend that time, by restamping a file that an outsider had opened meanwhile.
It could not hear a `stat`, and the kernel joins two opens in a row, so `find -newer` and `make` missed edits (files7). Descriptors of folders and of unwritten files were spared the wait for the real change time (k10). And `fstat` of an inherited log
predicted a size that an outsider's append could falsify (files4).

## The change

Nothing is predicted any more, outside the job's private folders.

- A held write, creation or `touch` gets the time at which it is made.
- Any `stat` or `fstat` that asks for a time of a file with held changes waits for them. So does one of a log with held output.
- A read of an older file with held writes waits if it would have to be checked, since the held write's time would hide an outsider's write just before it. The watch used to catch that.
- A change to the share or to a private folder keeps the time of its call. So it waits for the held writes that it follows from, or an object would be older than its source. [An earlier attempt](bugs/deviations-that-had-no-test.md) failed for want of that.

The watch, the count of the job's own opens and the steadied times of descriptors are gone: about 300 lines.

| For the last point | |
|---|---|
| Stamp the share's change when its batch is sent, behind the barrier | Not built. The job may have seen the first time, of the file or its folder, so each such `stat` would have to wait or be rolled back, in the overlay's fast paths too |
| The process waits | Chosen. The change was behind a barrier for that very write, so the round trip was being paid already. What is lost is the work that the process could have done meanwhile |

## What it cost

Across 60 ms, on four cores of a machine with a load near 90. Three runs each, one set after the other, so differences under a third mean little.

| Seconds; barriers | Before | After |
|---|---|---|
| Python makes 40 files on the share and 40 on local disk, in turn | 2.7; 35 to 39 | 2.7 to 2.8; 0 |
| 120 compilations, `make >log` on local disk | 2.9 to 3.3; 32 to 34 | 2.4 to 3.0; 4 to 8 |
| The same with `ccache`, printing to a pipe | 7.3 to 8.5; 28 to 40 | 7.6 to 8.5; 29 to 31 |
| The same, silent, with `$TMPDIR` opened by an outsider | 3.4 to 3.8; 0 to 1 | 4.2 to 5.3; 0 to 2 |

Less runs ahead of a cut link. Python's `open` and libc's `opendir` ask for times, and `cat` for the size of its output, so each waits if that file has held changes. Eight tests that
showed such calls running ahead now use calls that do not ask, or assert only the answer.

A guarded `$TMPDIR` still shows the times of the calls: see the end of [guarded-tmpdir.md](guarded-tmpdir.md).

A second reading ran `make`, `tar`, `git` and `rsync` between local disk and the share, with and without `--chaos`, and found no wrong time.
