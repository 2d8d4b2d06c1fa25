# A program whose headers had been moved did not start

Bug: user6
Found by: a tester of an engineer's daily work

**How it showed.** "Exec format error" in a job, for a program whose table of program headers lies at its end, as BOLT leaves it.

**Cause.** The loader read only the first 4 KiB, and had room for 32 segments.

**Fix.** It reads the table from where it lies, for dynamic linkers too, and leaves a program with more than 64 headers to the kernel. Two more differences from `binfmt_elf.c` went:
a segment with no bytes in the file may have any offset, and the first `PT_INTERP` counts.
Sending every refused file to the plain mount would have been shorter. But a compiler that BOLT has optimised would not run ahead, and `execve` of a damaged file could no longer return `ENOEXEC`.

**Cost.** Two reads for such a program.

**Test.** `test_a_program_whose_headers_have_been_moved_runs`.
