# A copy from an inherited file overwrote a sibling's write

Bug: cfiles2, vfiles3; cfiles2 is **still open** for a copier that is killed or stopped
Found by: a tester of the fixes to a job's files

**How it showed.** `{ cat <&3 & echo two; wait; } >out`, with descriptor 3 inherited and all on the share, lost "two".

**Cause.** Since [rare calls are left to the kernel](rare-calls-on-files-were-refused.md), `copy_file_range` from an inherited file goes through the mount.
It takes the shared offset before that and sets it after, a round trip or more later. `sendfile` and `splice` had always done so.

**Fix.** `copy_file_range` refuses such a copy with `EXDEV`, on which `cat` and `cp` read and write. In `sendfile` and `splice` the copier makes itself the description's `writer`, as a direct write does, and all who want the
offset wait until it has been given back. That must not last for good, so a `splice` first waits for its pipe alone, and is then made with `SPLICE_F_NONBLOCK`.
Other threads stand still meanwhile. A long write that has begun is let finish first, since the servers keep the file for it.

**Still open.** A copier that is killed never gives the offset back, so the next write overwrites what it had copied. One that is stopped keeps the others waiting.
For a while `copy_file_range` went that way too, which showed both with a plain `cat` (vfiles3), so its refusal is back. A whole fix would copy by the job's own reads and writes.

**Cost.** Those who share the descriptor wait for the copy's few round trips.

**Test.** `test_a_copy_from_an_inherited_file_overwrites_no_siblings_write` and the five after it, in `tests/system/files/test_rare_file_calls.py`.
