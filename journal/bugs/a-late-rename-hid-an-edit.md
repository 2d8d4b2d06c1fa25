# A late rename changed a time, and hid an edit

Bug: vfs9
Found by: a tester of file calls

**How it showed.** `cp source draft; echo new >source; mv draft object`, delayed while a colleague looked, left the object newer than the
edit. `stat` before and after differed.

**Cause.** The sequencer touched a file that was renamed late if an earlier batch had written it. It could not know who had seen the time,
nor what had followed.

**Fix.** The job decides, in `runtime/vfs/late_times.cc`. After the rename it sends a mutation for the file, and for each written since,
that moves the time only if it is restamped. A time that has been seen stays, as in a run that stalled just before the rename.

**Tried and rejected.** On paper: restamping every write that arrives 250 ms late would roll back builds that nobody has overtaken. Never
touching would lose the edits of `sed -i` that span two batches.

**Remains.** `mv` looks at its file, so a look by a renaming program that started after the write does not count, and that one may see the
time move. A sibling's write that the renamer has not heard of is not carried along.

**Cost.** Those mutations, when a file is renamed in a later batch than it was made, and a flag that older servers ignore.

**Test.** `test_a_rename_keeps_the_time_of_its_file` and `test_a_draft_that_is_renamed_late_stays_older_than_the_edit_that_followed_it`.
