# Calls that make no descriptor failed when none was left

Bug: e7
Found by: the review that listed the bugs

**How it showed.** A process that had opened files until `EMFILE` got that error from `read`, `recv`, `setsockopt`,
`chdir`, `stat` and `truncate`.

**Cause.** The runtime opens descriptors of its own during such calls: a segment, a socket on which to fetch a channel
that turns real, a held folder. Only segments had a spare number, and only under a limit of over 1,020.

**Fix.** All of them go through `open_own()`, which borrows the four hidden numbers of the segments, and raises the soft
limit for that moment. `ulimit -n` lowers the hard limit too, so the kernel's stays at 1,024 or more, and the runtime
keeps the program's.

**Cost.** `/proc/PID/limits` shows 1,024 for a lower hard limit.

**Test.** `test_a_process_with_no_descriptor_left_can_use_those_that_it_has`,
`test_a_process_at_its_hard_limit_on_open_files_gets_only_the_kernels_errors`.
