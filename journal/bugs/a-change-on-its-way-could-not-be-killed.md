# A caller whose change was on its way could not be killed

Bug: mountb1

**How it showed.** A `truncate` or `chmod` that was sent in the first seconds of an outage survived `kill -9` until the link was
back, or for five minutes. That broke P46.

**Cause.** The fix for [m2](a-killed-writers-write-landed-later.md). A change cannot be recalled, so its caller waited for the verdict.

**Fix.** Such a batch [expires](../../docs/protocol.md#expiry). After that it has been made or never will be, and its caller may go.
One whose caller stays is sent again.

**Cost.** A new member of `Batch`, in version 8. The kill takes about three seconds. A change that is held up for over two
seconds takes one more round trip. A handled signal gives EIO there, since EINTR would say that nothing was changed.

**Test.** `test_a_caller_can_be_killed_with_its_change_on_the_way_which_is_then_never_made` and the two after it, in
`tests/system/test_mount_outages.py`.
