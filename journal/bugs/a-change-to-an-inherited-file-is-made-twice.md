# A change to an inherited file is made twice

Bug: audit3 (open)
Found by: a tester of the core

**How it showed.** A job wrote to a file that it had inherited, or truncated it. That was saved, and the daemon was killed before it had heard so. A colleague saw the change and wrote to the file.
Under the next daemon the job made its change again, which destroyed that write, and ended with 0. In release 0.3.0 the call fails instead.

**Cause.** `InheritedCall::run()` repeats every call but an append, and `ShareOutput::restore()` writes held output again. Neither knows whether the first try was saved.

**Fix.** None yet.

**Test.** `test_a_change_to_an_inherited_file_is_saved_once`.

**Wrong guesses.** None.
