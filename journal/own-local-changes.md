# Jobs were rolled back for their own changes to local disk

With no colleague about, `--explain` said that a compiler's `$TMPDIR/cc*.s`, or the temporary folder of its cache, "was changed". That breaks promise 4.
120 small compilations with `make -Bj8` across 60 ms show both. There were three causes.

| Cause | How we knew | Fix |
|---|---|---|
| When a batch is late, every unconfirmed look is repeated at once. That included looks which follow output, such as the assembler's at its input, before that output had been made | Read from the code. Each of six runs had one late batch and 14 to 43 processes rolled back. Under `strace` it never happened, so we did not see the failing look itself | Those are left to be repeated before their batch is sent again, as they are anyway. Looks in a [guarded `$TMPDIR`](guarded-tmpdir.md) are not logged at all, so no test reaches this any more |
| A folder that has changed within the clock's last tick cannot be compared. Such a look was logged all the same, and failed whenever it was repeated | With the guard alone, a printing build with `ccache` still had 22 to 31 rolled back, for the cache's `tmp` | If it is sure to be repeated, the process waits instead |
| A committed process has the kernel change names at once, though a sibling's earlier look at that folder or name has yet to be repeated | The same builds | Each leaves a mark and reads the other's, and one of them waits: `SiblingsMarks` in `run/state/looks.h` |

We first meant to make every look at a folder's times wait. Each command of a build on local disk makes one, so that was too much. So was a mark that stayed on each folder
that the job had ever changed directly, since bash asks about its working folder before each search of the `PATH`. Only a change that is under way counts now.

**What is left.** A sibling's direct *write* to a file that another process has just read can still roll the reader back. So can a name that it makes between the kernel's answer and the mark.
Those two processes race on one file, which no build that we ran does.

Tests: `tests/system/local_disk/test_own_local_changes.py`, and `test_a_silent_build_takes_no_turns_and_is_not_rolled_back`.
