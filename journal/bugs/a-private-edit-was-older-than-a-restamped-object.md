# An edit in `$TMPDIR` was older than a restamped object

Bug: vfs5
Found by: a tester of file calls

**How it showed.** A script built an object on the share from a private source, edited that, and was told that the object was up to date. A
colleague's `ls -l` had had it restamped.

**Cause.** Only changes to the share follow a restamped one.

**Fix.** Before a private file gets a time, its process guesses the attributes of the last file of the share that was written in its past. A
restamp then rolls it back.

**Tried and rejected.** On paper: waiting for the verdict would stop every compiler of a build. Moving the private times as the verdict
comes would change times that programs had seen.

**Cost.** A guess for each compiler, which may take a checkpoint, and a wider rollback at a restamp. While colleagues keep overtaking the
job's changes, such a write waits.

**Test.** `test_a_temporary_source_that_is_edited_after_its_object_is_the_newer`.
