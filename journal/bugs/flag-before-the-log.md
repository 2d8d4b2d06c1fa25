# A flag on the share was seen before the local data behind it

Bug: k8, output1
Found by: the review that listed the bugs, and a developer who was fixing or testing that area

**How it showed.** `ahead run sim >log` ended with `touch done`. A colleague found `done` while the log, or a file in
`$TMPDIR`, still lacked the result. After a kill it lacked it for good.

**Cause.** Output that needs no checkpoint raised no barrier either.

**Fix.** Output to files, pipes and sockets, and changes in `$TMPDIR`, now raise barriers as other effects do. A kernel lease
on the file would spare them only until a kill, and holds up neither `stat` nor a descriptor that is open already. Terminals were
left out at first (output1), and now count like pipes. So does a file from `mkstemp` as soon as its name may have got out: when its maker or a writer has
printed, or its maker has waited or changed the share.

**One case remains (output1).** An outsider who lists the job's `$TMPDIR` can find a compiler's temporary file missing or short after it has seen the
object. We built and timed the exact version three times. It makes every build, even `make -s` into an empty folder, finish one file a round trip in each
job slot, since each command's temporary file follows the last one's object. With eight slots, 60 ms and small files, that was 8.9 and 10.5 s for
5.7 and 6.2 s, and about 100 turns for none. A `make` that prints its commands takes those turns anyway, and was no slower. On the large workspace, on 32 quiet cores over 60 ms, it
made a full build take 2.3 to 2.5 times local disk's time, and an incremental one 1.7 to 1.9 (three runs). Removing `track_scratch_file()` gives that version.
Not tried yet: keeping such a file where no listing shows it. If that fails, the slow version is the fix.
To [leave the file unnamed](no-space-on-a-disk-with-room.md) does not serve either, because a compile outlasts its batch.

**Cost.** A job that alternates output or `$TMPDIR` with changes to the share takes a round trip for each turn:
`tar xvf >log` one for each file, and `make` without `-s` one for each command in each job slot. With eight slots, 60 ms and small
files, `make` into a pipe took 39 turns for about 190 commands, and on a busy machine 1.5 times as long as on local disk.
Commands that take longer than a round trip lose nothing.

**Test.** The four `test_a_flag_on_the_share_is_not_seen_before_...` in `tests/system/test_outsiders_order.py`. The one that lists
`$TMPDIR` is an expected failure.
