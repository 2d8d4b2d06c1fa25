# A copy from an inherited file overwrote a sibling's write

Bug: cfiles2; **still open** for `sendfile` and `splice`
Found by: a tester of the fixes to a job's files

**How it showed.** `{ cat <&3 & echo two; wait; } >out`, with descriptor 3 inherited and all on the share, lost "two".

**Cause.** Since [rare calls are left to the kernel](rare-calls-on-files-were-refused.md), `copy_file_range` from an inherited file goes through the mount.
It takes the shared offset before that and sets it after, a round trip or more later.

**Fix.** That part is undone: if the target's description is shared and no offset is given, the call gives `EXDEV` again, on which `cat` and `cp` read and write.

**Still open.** That refusal, and the same race in `sendfile` and `splice`, which have always gone this way. Linux takes no lock on the offset for these either, but its window is
microseconds. A fix would have to reserve a range whose length only the kernel knows, and has not been tried.

**Cost.** None.

**Test.** `test_a_copy_from_an_inherited_file_overwrites_no_siblings_write` and the next, in `tests/system/test_rare_file_calls.py`.
