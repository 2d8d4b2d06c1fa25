# A write to a mapped file is made twice

Bug: audit2
Found by: a tester of the core

**How it showed.** A job wrote to a file that it had mapped. The write was saved, and the daemon was killed before it had heard so. A colleague read the write and saved an answer in its place.
Under the next daemon the job wrote again over that, and ended with 0. So it does with a store, if the colleague has put the earlier bytes back. Release 0.3.0 passes the test.

**Cause.** `write_on_mount()` repeats a write whose fate it does not know. `GivenPages::move_stores()` takes a file that has the earlier bytes to mean that the store was never saved.

**Fix.** A write, truncation or `fallocate` is judged [as one of an inherited file is](a-change-to-an-inherited-file-is-made-twice.md), and gives `EIO` if the file does not show its fate.
One that failed before its stand-in was open was never sent, and is simply made again.

A store is still made again if a colleague has put back the very bytes that it replaced.

**Test.** `test_a_change_to_a_mapped_file_is_saved_once`.

**Wrong guesses.** None.

**An attempt.** [The one for inherited files](a-change-to-an-inherited-file-is-made-twice.md) passed the case of `pwrite` too, and was left out with it.

Two ways for the store were thought through, and not built. The job could end if the file has changed since the page was sent. But the mount's own earlier batch, the spool and another mapper's move change it too,
so jobs would end with no colleague about. Or the record could name each page's batch, and the servers say whether they have applied it. That would be exact, but a job may fence only its own former stream.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
