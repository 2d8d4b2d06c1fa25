# Ctrl-Z stopped `ahead shell` under a script that caught it

Bug: recheck2
Found by: a tester of the fix for [a command that follows its child](a-job-did-not-stop-with-a-command-that-followed-its-child.md), which caused it

**How it showed.** A script trapped `SIGTSTP`, and ran `ahead shell` with a command that ignored it. One Ctrl-Z stopped `ahead shell` for good, and gave no prompt.

**Cause.** Under a script, `ahead shell` always stopped its whole group, itself included. This script did not stop, so the user's shell saw nothing to continue.

**Fix.** For a key that the command ignores, `ahead shell` stops only if the script or its group's leader would: that is, if one of them neither catches, ignores nor blocks the signal. Otherwise the script alone gets it, and its trap runs.
Never to stop would be simpler, but `ahead shell` would then keep the screen raw beneath the prompt.

The test then still failed in 3 of 164 runs under load. The runtime catches a signal that is ignored on a guess, and the supervisor told of that only twice a second. Now it also does whenever it confirms a batch, so before any later output is shown.

**Cost.** If nothing stops, other members of the script's group do not get the signal. If the script's handler stops it after all, `ahead shell` has not given the screen its modes back.

**Test.** `tests/system/terminals/test_scripts_that_catch_control_z.py`.
