# A timeout in read-only memory fails the call

Bug: load2
Found by: a tester of the fixes to jobs

**How it showed.** In a program with threads, the raw calls `select` and `ppoll` fail if their timeout is read-only. Linux ignores its failure to write the time back.
`ppoll` worked before calls were given copies. `select` also fails if its count is far above the open descriptors and its set of 1024 lies at a mapping's end.

**Cause.** By the code: `Copies::change` in `syscalls/copied_arguments.cc` needs writable memory. `select` failed before that too.

**Fix.** A timeout that cannot be written is copied as an input, and `select` writes the time back only if it can. The cost is one more look at the timeout's page.
Not mended: the set at a mapping's end. Programs without threads were not tried.

**Test.** `test_a_threaded_program_may_give_select_a_constant_timeout`.
