# Keys that are typed ahead of `ahead shell` are edited twice

Bug: seat9
Found by: a tester of terminals and signals

**How it showed.** Typed before `ahead shell -- cat` had started, `abc` and two of Ctrl-D did not end the input, and a Ctrl-C that Ctrl-V had quoted
cut its line. A Ctrl-D behind a paste of 8,000 bytes became a zero byte in 13 of 16 runs. `script` spoils the first two as well, and took the paste
whole in its one run.

**Cause.** By the code: `read_typed_ahead` (`terminal/screen.cc`) reads lines that the screen has edited, and `type_unseen` types them into a terminal
that edits them again. It reads 4,095 bytes at most.

**Fix.** Special keys are quoted when they are typed again, and a line that has no newline is ended with Ctrl-D. All whole lines are read before the
screen is made raw, and what the new terminal cannot take at once is left to the copier.

**Cost.** What was pasted beyond the first 4 KiB is echoed twice. The kernel does not tell which keys of the last, unfinished line came before raw
mode. So a zero byte in that line, or a quoted Ctrl-D at its end, is taken for Ctrl-D.

**Test.** `test_keys_that_were_typed_ahead_are_edited_only_once`, `test_a_paste_that_is_longer_than_the_terminals_buffer_arrives_whole_with_its_end`.

**Elsewhere.** Two of 80 pasted lines were once missing. That did not recur in 80 pastes on the earlier programs, of which 39 lost their Ctrl-D,
nor in 209 after this fix, of which none did. The pastes came in pieces of 37 to 8,000 bytes while `ahead shell` started. Its cause is unknown.
A later 337 pastes on three busy cores, some under `--wait` or `--chaos`, lost no line of the file or of the echo.
