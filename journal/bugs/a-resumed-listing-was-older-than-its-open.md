# A resumed listing was older than its `open`

Bug: keep7
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A job listed a folder, and a colleague emptied it. The job opened it again, went to a place from the first listing, and was given 18 removed
names. With `--wait` it gets none. Release 0.3.0 has it too.

**Cause.** From reading: `ShareOps::read_names()` asks `list_folder()` for a new listing only at offset 0. Otherwise it gets the process's last one of that
folder, however old.

**Fix.** Opening a folder drops the process's last listing of it.

**Cost.** None.

**Test.** `test_a_listing_that_is_resumed_on_a_new_descriptor_is_as_new_as_its_open`.

**Wrong guesses.** None.
