# An inherited file cannot be mapped after a restart

Bug: load4
Found by: a tester of the fixes to jobs

**How it showed.** In `ahead run -- tool <input`, the daemon is stopped or killed and started again. The tool then maps its input privately. `mmap` succeeds, and the first load gives `SIGBUS`.

**Cause.** By the code: `sys_mmap` in `syscalls/memory.cc` maps the dead mount's description, and `catch_up_inherited` no longer fails first.

**Fix.** A private mapping of a description on a dead mount is made through a stand-in on the new mount, at the cost of one open. Mappings made before the restart are not touched.

**Test.** `test_an_inherited_input_can_be_mapped_after_a_restart`.
