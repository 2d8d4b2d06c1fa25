# A change to an inherited file is made twice

Bug: audit3, twice1
Found by: a tester of the core

**How it showed.** A job wrote to a file that it had inherited, or truncated it. That was saved, and the daemon was killed before it had heard so. A colleague saw the change and wrote to the file.
Under the next daemon the job made its change again, which destroyed that write, and ended with 0. In release 0.3.0 the call fails instead.

**Cause.** `InheritedCall::run()` repeats every call but an append, and `ShareOutput::restore()` writes held output again. Neither knows whether the first try was saved.

**Fix.** Nothing is repeated blindly. After a failure that may have been saved, the job looks at the file on the new mount:

| The file | The call |
|---|---|
| Has the change time that the cache had before the try | Is made again, as it was never saved |
| Has the write's bytes, the truncation's size, or [the result of a `fallocate` or `fsetxattr`](a-lone-jobs-change-is-in-doubt-at-a-restart.md) | Succeeds, with no second try |
| Ends where the write, or its saved first part, does, and is not empty. Or a sharer of the log has left a hole there | Is made again, and replaces nothing |
| Anything else | Gives `EIO`. A write at the offset ends the job |

A write at the offset claims its place before it waits, so that no sharer takes it. A short count from a mount that has died is in doubt too, since it hides the next part's error.

**Cost.** A change that was never saved fails if a colleague has changed other bytes of the file meanwhile (twice1). So does an `fchmod` or its like that was saved.
From reading: a write is still made twice if a colleague has cut the file back to exactly where that write began, other than to nothing, or has zeroed its place in a log. That replaces none of their bytes.

**Test.** `test_a_change_to_an_inherited_file_is_saved_once`, and the rest of its file. A copy of `test_jobs_that_share_a_log_lose_no_line` with ten restarts, and a line each millisecond, passed 80 times of 80.

**Wrong guesses.** None.

**An earlier attempt.** Before a change, the job noted the file's change time and a digest of the bytes that it would replace. It tried again only if those were as before, or already as the change leaves them.
Otherwise the call gave `EIO`, or the job ended. Each case of the test then passed, in one run. It was left out, since there was no time to repeat the tests of restarts under load. What it showed:

- `EIO` is not enough for a write at the offset. With `2<>data`, Python's traceback went over the colleague's bytes. The job must end there.
- From reading: jobs that share a log cannot tell each other's failed writes from a colleague's, so one may end needlessly.
- From reading: a colleague can still save between the look and the second try, and the rest of a long write that was cut short starts with no note. Only the servers know what the dead mount's stream had applied.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
