# A removed server's etcd member panicked

Bug: etcd2
Found by: a review of what had stopped CI

**How it showed.** Five of eight removals under load ended in a panic of the removed member. The server kept the trace out of its log, and so also lost that of any
other crash, if it was killed within 30 s.

**Cause.** There are two, in 3.4.23's `etcdserver/server.go`. A member that has applied its own removal serves on for a second, and a `Status` call then panics since it cannot find
itself in the list. Our server made that call every 0.3 s. Then the member closes its database before it exits, and a read in that moment follows a null pointer.

**Fix.** Whoever removes a server first tells it so. That server then asks its member nothing more, and reports that it has none, so that its peers stop too. The member still votes, which the removal of one
of two servers needs. If no removal follows within 15 s, the member is used again. It writes straight to the server's log once more, and the thread that sifted its output is gone.

**What is left.** A server that is cut off or paused, or of an earlier release, cannot be told. If it is reading from its member just as that hears of its removal, the member still panics, and the trace is logged.
By then it is no part of the cluster. Only etcd knows that moment.

| Not built | Why |
|---|---|
| Stop the member first | Of two servers it is needed for the majority, and of three there would be no spare meanwhile |
| Start it again without a port for clients | That is an outage for a group of two |
| Kill it when it logs its removal | It does not wait for us to read that |

**Cost.** A removal takes about `failure_timeout` longer. Two added fields, which older servers ignore.

**Test.** `test_members_end_without_a_crash_as_three_servers_become_one` and `test_a_crash_of_a_removed_member_is_shown`. `test_the_member_of_such_a_server_ends_without_a_crash` shows what is left,
which happened in 2 of 12 tries.

**A mistake.** With the fix we had the fault `removal_broken_off`, and its test, pause the server while its member was removed, so that the panic could not show. That eased a fault test. Both remove a busy member again.
