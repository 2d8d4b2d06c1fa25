# A flag on the share was seen before the local data behind it

Bug: k8, output1

**How it showed.** `ahead run sim >log` ended with `touch done`. A colleague found `done` while the log, or a file in
`$TMPDIR`, still lacked the result. After a kill it lacked it for good.

**Cause.** Output that needs no checkpoint raised no barrier either.

**Fix.** Output to files, pipes and sockets, and changes in `$TMPDIR`, now raise barriers as other effects do. A kernel lease
on the file would spare them only until a kill, and holds up neither `stat` nor a descriptor that is open already. **Two
cases remain (output1).** Changes that destroy nothing still overtake output to a terminal, and a file that a running process
has made with `mkstemp` and only its children have written. We built and timed the version that is exact for those temporary
files. It makes every build, even a quiet one into an empty folder, finish one file a round trip in each job slot, and no
exact answer can be faster, since each command's temporary file follows the last one's object. Removing
`track_scratch_file()` and the test for a terminal in `hold_write()` gives that version.

**Cost.** A job that alternates redirected output or `$TMPDIR` with changes to the share takes a round trip for each turn:
`tar xvf >log` one for each file, and `make >log` one for each command in each job slot. With eight slots, 60 ms and small
files, `make` into a pipe took 39 turns for about 190 commands, and on a busy machine 1.5 times as long as on local disk.
Commands that take longer than a round trip lose nothing.

**Test.** The three `test_a_flag_on_the_share_is_not_seen_before_...` in `tests/system/test_outsiders_order.py`. Two cases of
them are expected failures.
