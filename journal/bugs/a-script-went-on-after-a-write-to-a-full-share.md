# A script goes on after a write to a full share, and destroys a saved file

Bug: disk8
Found by: a tester of full, slow and failing disks

**How it showed.** The share has been refusing writes for a while, and `draft` exists. `echo "$(<results)" two >draft && mv draft results` exits with 0 on the
plain mount, says nothing, and leaves `results` empty. Under `ahead run --wait` the file is emptied too, and only then does the job end with 125.
A job that runs ahead stops at the `echo`, and so does the plain mount over a quota. A round trip of 40 ms is enough.
The manual says that `close` gives the error, which it does; a shell ignores that.

**Cause.** Read, not confirmed. A write on the mount waits for its verdict only near a quota (`OpenInode::may_exceed_quota`), whose comment names this very
case. The mount is never told that the servers' disks are nearly full, and does not remember an `ENOSPC`.

**Fix.** None yet. Have the room that verdicts report be the lesser of the quota's and the disks' above their reserve, and treat `ENOSPC` of an awaited
write as `on_verdict` treats `EDQUOT`.

**Test.** `test_a_script_stops_at_an_echo_for_which_the_share_has_no_room`, in
`tests/system/test_writes_to_a_full_share.py`.

**Wrong guesses.** It first seemed not to repeat. On a link with no delay the refusal often comes before the write returns.
