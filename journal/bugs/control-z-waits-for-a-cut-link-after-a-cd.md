# Ctrl-Z waits for a cut link after a `cd`

Bug: seat8
Found by: a tester of terminals and signals

**How it showed.** The command of `ahead shell -- COMMAND` enters a folder of the share, and the link is cut just after that is confirmed. Ctrl-Z then
gives no prompt until the link is back. Ctrl-C and a normal end work.

**Cause.** `enter_in_background` has a thread of `ahead shell` follow the command with a `chdir` on the mount. That thread was seen in
`request_wait_answer`, where it cannot stop, so the user's shell never hears of the stop.

**Fix.** A process that shares the working folder (`CLONE_FS`) makes the `chdir`. The user's shell does not wait for that one to stop. It is made
before `ahead shell` opens its exit file, so it never has a copy of that to close.

**Cost.** One idle process for each `ahead shell`, in place of a thread.

**Test.** `test_control_z_gives_the_prompt_back_if_the_link_is_cut_just_after_a_cd`.
