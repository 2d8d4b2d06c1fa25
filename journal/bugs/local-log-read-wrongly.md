# A job read what a local log never held

Bug: p4
Found by: the review that listed the bugs

**How it showed.** A process read "old job job" from a log that held "old out job", while a sibling and an outsider appended
to it.

**Cause.** Whether a read needs a check was decided before the reader had come to depend on the sibling's held append.

**Fix.** A read that has made its process depend on something asks that again. If the outsider's bytes then make it wait, it
starts over.

**Cost.** None to speak of.

**Test.** `test_a_job_reads_a_local_log_as_it_is_though_a_sibling_and_an_outsider_append`.
