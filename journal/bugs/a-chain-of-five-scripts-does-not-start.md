# A chain of five scripts does not start

Bug: novice3
Found by: a tester of the clients, with everyday tools

**How it showed.** Of five scripts, each named the one before on its first line. The fifth gave `ELOOP` in a job every time, and ran on local disk and with `--wait`.

**Cause.** `kMaxInterpreters` in `run/runtime/loader/exec.cc` was 4, and Linux allows 5.

**Fix.** It is 5. That takes 260 more bytes of stack in `execve`.

**Test.** `test_a_chain_of_five_scripts_starts`, which also shows `ELOOP` for six.
