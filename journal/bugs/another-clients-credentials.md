# Workers that accept at once get another client's credentials

Bug: bchan2
Found by: a tester of the fixes to channels

**How it showed.** A Unix listener with 16 queued connections turned real, and four workers accepted them. The pid in `SO_PEERCRED`
was at times another client's. At first one client's timeout was enough, through an attempt at arun3, which has been
[taken back](queued-connection-that-turned-real.md).

**Cause.** The supervisor makes each queued connection again through the kernel, and whoever accepts one knows it by its peer's address.
The supervisor's Unix sockets had none, so two workers that reached the job's lock in the other order swapped theirs.

**Fix.** The kernel is asked for a name for each, as it already was for a stand-in.

**Cost.** An outsider who accepts such a connection sees that name, and so does `recvfrom`, where Linux gives none (chan1).
So do `accept` and `getpeername` in the job if the socket has been passed by `SCM_RIGHTS`, and the client can no longer `bind` (dlast2, which a tester of this fix found;
`test_a_queued_unix_client_that_has_no_name_is_given_none` is its expected failure). Swapped credentials are worse, so the fix stays.

**Test.** `test_workers_that_accept_at_once_get_each_clients_own_credentials` in `tests/system/channels/test_queued_connections.py`.
