# A fresh fetch of a folder's attributes did not count as a read

Bug: order2
Found by: the author of the fix for checker3, by reading

**How it showed.** A job changed a folder of the share and then looked for a local flag. An outsider raised the flag and then asked for the folder's
time on the mount. Each missed the other, if the outsider's client had guessed that time wrong.

**Cause.** It was a gap in the fix of [k15](folders-time-and-a-local-look.md). After a wrong guess the client fetches the answer and reports that
as a read, but neither the client, for a folder by its number, nor the sequencer, for one by its name, counted a folder's attributes.

**Fix.** Both do.

**Cost.** A job's batch is late, by a round trip, if a colleague has just fetched the name of a folder that it changes, even on the way to a file.
An older server takes the report for a name.

**Test.** The cases for folders of `test_a_change_is_not_backdated_past_a_look_whose_guess_was_wrong` in `tests/system/rollback/test_backdated_batches.py`.
