# A caller whose change was on its way could not be killed

Bug: mountb1
Found by: a tester of the fixes to the mount

**How it showed.** A `truncate` or `chmod` that was sent in the first seconds of an outage survived `kill -9` until the link was
back, or for five minutes. That broke P46.

**Cause.** The fix for [m2](a-killed-writers-write-landed-later.md). A change cannot be recalled, so its caller waited for the verdict.

**Fix.** Such a batch [expires](../../docs/internals/protocol.md#expiry). After that it has been made or never will be, and its caller may go.
One whose caller stays is sent again. The date was at first a time of day, so a server whose clock was set back, or a successor whose
clock was behind, still made the change. It is now by the steady clock of one sequencer, and void at any other.

Some clock is needed: a batch that is held up in the network looks to the server just like one that was sent a moment ago, and the client
can tell it nothing more. So a server whose machine is paused with its steady clock standing still may judge a batch that much later.

**Cost.** A new member of `Batch`, in version 8. The kill takes about three seconds. A change that is held up for over two
seconds takes one more round trip, as may the first after a failover. A handled signal gives EIO there, since EINTR would say that nothing was changed.

**Test.** `test_a_caller_can_be_killed_with_its_change_on_the_way_which_is_then_never_made` and the two after it, in
`tests/system/mount/test_mount_outages.py`.
