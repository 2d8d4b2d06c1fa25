# A change to an inherited file is made twice

Bug: audit3 (open)
Found by: a tester of the core

**How it showed.** A job wrote to a file that it had inherited, or truncated it. That was saved, and the daemon was killed before it had heard so. A colleague saw the change and wrote to the file.
Under the next daemon the job made its change again, which destroyed that write, and ended with 0. In release 0.3.0 the call fails instead.

**Cause.** `InheritedCall::run()` repeats every call but an append, and `ShareOutput::restore()` writes held output again. Neither knows whether the first try was saved.

**Fix.** None yet.

**Test.** `test_a_change_to_an_inherited_file_is_saved_once`.

**Wrong guesses.** None.

**An attempt.** Before a change, the job noted the file's change time and a digest of the bytes that it would replace. It tried again only if those were as before, or already as the change leaves them.
Otherwise the call gave `EIO`, or the job ended. Each case of the test then passed, in one run. It was left out, since there was no time to repeat the tests of restarts under load. What it showed:

- `EIO` is not enough for a write at the offset. With `2<>data`, Python's traceback went over the colleague's bytes. The job must end there.
- From reading: jobs that share a log cannot tell each other's failed writes from a colleague's, so one may end needlessly.
- From reading: a colleague can still save between the look and the second try, and the rest of a long write that was cut short starts with no note. Only the servers know what the dead mount's stream had applied.
