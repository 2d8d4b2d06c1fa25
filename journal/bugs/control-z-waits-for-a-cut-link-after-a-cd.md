# Ctrl-Z waits for a cut link after a `cd`

Bug: seat8
Found by: a tester of terminals and signals

**How it showed.** The command of `ahead shell -- COMMAND` enters a folder of the share, and the link is cut just after that is confirmed. Ctrl-Z then
gives no prompt until the link is back. Ctrl-C and a normal end work.

**Cause.** `enter_in_background` has a thread of `ahead shell` follow the command with a `chdir` on the mount. That thread was seen in
`request_wait_answer`, where it cannot stop, so the user's shell never hears of the stop.

**Fix.** None yet. Let another process show the folder, or have the `chdir` give up before `Copier::suspend` stops.

**Test.** `test_control_z_gives_the_prompt_back_if_the_link_is_cut_just_after_a_cd`, an expected failure.
