# A script that SIGINT had killed carried on

Bug: core10
Found by: a tester of the core

**How it showed.** On a cut link, `kill -INT` of the group of `bash -c 'cat file; LAST'` was swallowed. LAST ran to its end, and the job gave 0.

**Cause.** The signal killed LAST, which bash had become. That process went back to its wait for `cat`, and got the signal there. But `cat` had ended on a guess and stayed so, and bash ignores a SIGINT that its child has outlived.

**Fix.** Each process that has ended on a guess goes back too, if its parked checkpoint has got the same signal. That tells a group's signal from one for a single process.

**Not built.** Treating every outsider's SIGINT as a key, which would drop a command's last output on a good link.

**Test.** `test_a_script_that_sigint_has_killed_in_an_outage_does_not_carry_on`.
