# A dead client's change landed on a later save

Bug: known2
Found by: a review of the known issues

**How it showed.** A daemon was killed together with its exit keeper, as a control group is. A caller's `ftruncate` failed at once, a colleague saved the file, and the truncation landed on that.

**Cause.** A change is good for two seconds and four round trips. Only the keeper's wait kept anybody from acting on a failure within that time.

**Fix.** The sequencer decides. Each change says when its sender was last alive, and is refused if another stream has changed its file since. A living client sends it again.
The sequencer had the table for dates already, so nothing new is stored, and older servers ignore the field.

**Not built.** Naming each file's expected version. A client that has missed a hint would pay a round trip at every change, and a pipelined writer does not know the version.

**Cost.** A round trip when two clients change one file at the same moment.

**What remains.** After two such refusals a stream relies on its expiry alone until it is idle, so that a busy file cannot starve it. A dead client's appends and new names are still made.

**Test.** `test_a_call_that_failed_as_the_whole_client_was_killed_has_no_later_effect`.
