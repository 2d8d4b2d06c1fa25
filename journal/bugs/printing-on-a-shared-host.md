# On a shared host, printing and then overwriting ended the job

Bug: f6, p3
Found by: the review that listed the bugs

**How it showed.** With no fault, a program that printed and used SQLite in WAL mode ended with status 125, and smaller ones
were rolled back.

**Cause.** Held output was copied to the client's cache before a destructive change, and on a shared host the user cannot
write there.

**Fix.** There is no such copy any more. See [the rule](destroying-before-the-copy-is-safe.md).

**Cost.** None of its own.

**Test.** `test_a_job_on_a_shared_host_may_print_while_it_uses_sqlite` and
`test_a_job_on_a_shared_host_can_print_and_overwrite_a_file`.
