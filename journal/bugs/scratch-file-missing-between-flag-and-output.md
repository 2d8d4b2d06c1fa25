# A scratch file was missing between a flag and the output before its removal

Bug: order4
Found by: a second reader of the fix for e9

**How it showed.** After a loop of scratch files a job made one more, made a flag on the share, printed a line and removed the file. An outsider saw the
flag, no file, and then no line yet.

**Cause.** [A file that dies within its batch](no-space-on-a-disk-with-room.md) gets no name, since nobody can see a part of a batch. But the batch's
changes are seen before its output, so output in the file's lifetime gives away that it should be there.

**Fix.** The guess fails if the remover has heard of any effect since the file was made. The file is then made as an ordinary one.

**Cost.** A loop that prints while its scratch file exists takes a turn for each round, and a rollback now and then, at doubling intervals.

**Test.** `test_a_scratch_file_is_there_between_a_flag_and_the_output_before_its_removal` in `tests/system/test_fleeting_files.py`.
