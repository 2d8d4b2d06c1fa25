# Typed keys overran the runtime's stack

Bug: procs21
Found by: a tester of processes

**How it showed.** A program that had read 30 KB from a job's pseudo-terminal under a wrong guess died of SIGSEGV after its rollback.

**Cause.** A rollback could make any number of bytes unread again, since [a writer did not depend on its
reader](a-writer-outran-a-reader-that-went-back.md). `Typed` copied all unread keys to an array of 4,000.

**Fix.** The writer goes back too, so no channel is ever overfull. A terminal's input has 4,000 keys as its capacity, and `Typed` asserts
that.

**Cost.** None of its own.

**Test.** `test_a_program_reads_its_terminal_again_after_a_rollback`.
