# Keys that are typed ahead of `ahead shell` are edited twice

Bug: seat9
Found by: a tester of terminals and signals

**How it showed.** Typed before `ahead shell -- cat` had started, `abc` and two of Ctrl-D did not end the input, and a Ctrl-C that Ctrl-V had quoted
cut its line. A Ctrl-D behind a paste of 8,000 bytes became a zero byte in 13 of 16 runs. `script` spoils the first two as well, and took the paste
whole in its one run.

**Cause.** By the code: `read_typed_ahead` (`terminal/screen.cc`) reads lines that the screen has edited, and `type_unseen` types them into a terminal
that edits them again. It reads 4,095 bytes at most.

**Fix.** None yet. Quote special keys when typing them again, end a line that has no newline with Ctrl-D, and read until the screen is empty before
making it raw.

**Test.** `test_keys_that_were_typed_ahead_are_edited_only_once`, an expected failure.
