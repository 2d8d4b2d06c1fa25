# A killed writer's write landed after a later truncation

Bug: m2
Found by: the review that listed the bugs

**How it showed.** A large copy was killed, and the file was written afresh and synced. It came out 68 MiB long. A
killed `truncate` could likewise empty a file later.

**Cause.** Any request could be answered with EINTR at any moment, while its handler carried on.

**Fix.** A request has a state, `Interruptible`, which its handler narrows before it does what cannot be taken back.
That fails if the request has been answered, and the handler then stops. A write that has been taken is in its file's
stream, before whatever comes later. Any other change, once sent, is waited for. While the link is known to be down, a
change first waits for it, where it can still be interrupted. A killed process's `close` waits for its writes, unless
the servers do not answer.

**Cost.** Availability: a process whose change was sent in the first seconds of an outage cannot be killed until that
has [expired](a-change-on-its-way-could-not-be-killed.md). A killed process takes as long to end as its writes take to be saved.

**Test.** `test_a_writer_that_was_killed_does_not_spoil_what_is_saved_afterwards` in
`tests/system/mount/test_mount_killed_callers.py`. Also `test_a_change_is_not_made_after_its_call_has_ended` and
`test_a_change_that_begins_in_a_known_outage_can_be_killed_and_is_never_made`.
