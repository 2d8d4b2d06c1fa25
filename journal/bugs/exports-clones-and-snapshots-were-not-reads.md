# A write was backdated past an export, a clone or a snapshot

Bug: o11
Found by: the review that listed the bugs

**How it showed.** A job wrote a file and looked for a local flag. An outsider raised the flag and then copied the
file's old content, in one of those three ways. Both missed.

**Cause.** All three read files without a guess, so the check of dates knew nothing of them.

**Fix.** Each counts as a read of its whole tree, and a dated change below one that was read since is late. Export and
clone report the top of each volume's part before they fetch. The tree is climbed only for a batch that is older than
the last such read.

**Cost.** One more round trip for an export or a clone, and for each job with a dated change on its way below it. An
older server ignores the report. For a backup of a live volume, see serverb3.

**Test.** `test_a_write_is_not_backdated_past_an_export_a_clone_or_a_snapshot`.
