# A flag on the share was seen before the local data behind it

Bug: k8, output1
Found by: the review that listed the bugs, and a developer who was fixing or testing that area

**How it showed.** `ahead run sim >log` ended with `touch done`. A colleague found `done` while the log, or a file in
`$TMPDIR`, still lacked the result. After a kill it lacked it for good.

**Cause.** Output that needs no checkpoint raised no barrier either.

**Fix.** Output to files, pipes and sockets, and changes in `$TMPDIR`, now raise barriers as other effects do. A kernel lease
on the file would spare them only until a kill, and holds up neither `stat` nor a descriptor that is open already. Terminals were
left out at first (output1), and now count like pipes. So do a compiler's temporary files, which were the last
exception: an outsider who listed the job's `$TMPDIR` could find one missing or short after it had seen the object.

**No faster way was found for those.** Each command's temporary file follows the last one's object, and its own object follows that file, so a file
that has its name costs a turn. It would have to have no name from first to last, and its removal would have to be in the batch that makes the object.
We tried that with [the guess that a file is fleeting](no-space-on-a-disk-with-room.md), and let a batch wait up to a second for its compilers. But batches
also close for other reasons, and every compiler that is running then goes back and takes a turn, which closes the next. `make -s -j12` with 1,736
processes, across 60 ms on a busy machine, twice each:

| | Seconds | Turns | Processes rolled back |
|---|---|---|---|
| Local disk | 8.2, 8.1 | | |
| With the exception | 9.2, 11.2 | 12, 6 | 0 |
| Without it | 13.7, 19.3 | 94, 133 | 0 |
| With nameless files | 43.9, 42.2 | 278, 298 | 1,871, 1,617 |

Hiding such a file from outsiders for good would not do: a run that waited shows it.

**Cost.** A job that alternates output or `$TMPDIR` with changes to the share takes a round trip for each turn:
`tar xvf >log` one for each file, and `make` without `-s` one for each command in each job slot. With eight slots, 60 ms and small
files, `make` into a pipe took 39 turns for about 190 commands, and on a busy machine 1.5 times as long as on local disk.
Commands that take longer than a round trip lose nothing.

Since compilers' files count, even `make -s` takes those turns, unless the compiler has `-pipe`. On the large workspace, on 32 quiet cores over 60 ms, a
full build takes 2.3 to 2.5 times local disk's time, where it took 1.3, and an incremental one 1.7 to 1.9, where it took 1.6.

**Test.** The four `test_a_flag_on_the_share_is_not_seen_before_...` in `tests/system/local_disk/test_outsiders_order.py`.
