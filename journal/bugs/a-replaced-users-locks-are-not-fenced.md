# A restart did not fence a lock's holder whom new credentials had added to a shared host

Bug: remnt1
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A user had looked at a shared host's mount as `nobody`, and new credentials then added them to `--users`. Later their script held a `flock`,
and the daemon was restarted. A colleague took the lock and saved a file. The script, which should have been fenced, overwrote that without an error.

**Cause.** A replaced user's client lives in `replacements/UID-N` for the rest of the daemon's life, and so do its notes of locks and of
jobs. `SharedHost::open_folder` removes that folder at the next start, and the user's next client reads only `users/UID/locks`. Only the spool was kept in
`users/UID`.

**Fix.** Each of a user's clients keeps its notes of locks and jobs, and `retired-servers-*`, in `users/UID`, as it does the spool. Only the cache and the
history of jobs' reads, which can be learnt again, are in `replacements/`.

**Cost.** No time. A user's clients now share one folder of notes, and by reading `HeldLocks::begin` drops those of its own mount's device. So a process that
took a lock under the user's former identity, and lost it with that client, is not fenced by a later restart. The running daemon did not fence it before either.
Counting those notes as lost would also fence the file's next holder, since both have it open on the same device.

**Test.** `test_a_restart_fences_a_holder_whom_new_credentials_have_added_to_the_host`, in
`tests/system/locks/test_locks_after_reissued_credentials.py`.

**Wrong guesses.** None.
