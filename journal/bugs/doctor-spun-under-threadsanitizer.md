# `ahead doctor` spun for ever under ThreadSanitizer

Found by: the sanitizers' stage of CI

**How it showed.** Of 200 runs of that build, 17 hung and 115 ended with the sanitizer's own status.

**Cause.** The test of whether `ptrace` is allowed made a child with `CLONE_VM`, and killed it. The sanitizer takes `clone` for a fork, so the child ran its clean-up in the parent's memory, and could die with its locks.

**Fix.** The child is a real fork, by the bare system call. All of 200 runs then ended rightly.

**Cost.** A fork at each start of a job, which was not timed.
