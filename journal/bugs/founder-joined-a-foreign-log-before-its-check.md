# A founder joined the log of others before it had looked into it

Found by: CI, where two tests of an outside etcd failed now and then

**How it showed.** A group was founded on an outside etcd that had a log under the same prefix. It should ask for a new `etcd_prefix`. In about one
run of ten under load, it logged "it is catching up" and "the log has been trimmed past this server", and tried to copy a store of the other group.

**Cause.** The threads that apply and trim the log leave it alone while the server's report says that it is founding. But `LocalMember` said so only
after it had asked each member of etcd for its release. A thread that read the log before then joined its founding and learned its membership, and the
check of the founder then passed.

A third thread, which finds out when the store has caught up, had no such guard, and learned the other log's head and epoch. Servers pass those on to
each other. So a refused group whose servers were given a new prefix one by one waited for ever for entries that its own log did not have.

**Fix.** `Node::start` decides whether the server is founding, before it starts any thread. All three threads, those of each volume too, ask
`Context::may_have_foreign_log`.

**Cost.** None.

**Test.** `test_a_second_group_is_refused_though_it_reads_the_log_while_it_waits_for_another_member` forces the race with a silent member.
`test_a_refused_group_serves_once_its_servers_have_been_given_a_new_prefix_one_by_one` shows the rest. Both are in `tests/system/cluster/test_outside_etcd.py`.

**Wrong guesses.** We wondered whether CI used another etcd. The race needs no such difference.
