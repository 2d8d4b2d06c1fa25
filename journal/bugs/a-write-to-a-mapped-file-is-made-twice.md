# A write to a mapped file is made twice

Bug: audit2 (open)
Found by: a tester of the core

**How it showed.** A job wrote to a file that it had mapped. The write was saved, and the daemon was killed before it had heard so. A colleague read the write and saved an answer in its place.
Under the next daemon the job wrote again over that, and ended with 0. So it does with a store, if the colleague has put the earlier bytes back. Release 0.3.0 passes the test.

**Cause.** `write_on_mount()` repeats a write whose fate it does not know. `GivenPages::move_stores()` takes a file that has the earlier bytes to mean that the store was never saved.

**Fix.** None yet.

**Test.** `test_a_change_to_a_mapped_file_is_saved_once`.

**Wrong guesses.** None.

**An attempt.** [The one for inherited files](a-change-to-an-inherited-file-is-made-twice.md) passed the case of `pwrite` too, and was left out with it. The store was not tried.
