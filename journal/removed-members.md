# A removed server's etcd member

**The problem.** `test_a_server_is_added_and_others_are_removed` failed about once in a hundred runs: the member of the server that had just been removed
panicked. etcd 3.4 closes its database when it applies its own removal, but goes on serving gRPC, and a `Txn` that is under way then follows a null pointer.

The same log showed something worse. A removal takes the member first and the roster's entry second, and an election can put a second between them. The server
saw its member exit twice, took it for damaged, and joined again as a new one, with a vote. The removal then dropped that member too, but only on its first try. A
repeated one no longer knew the address. So etcd could be left with a dead voter that `cluster status` did not count.

| Option | |
|---|---|
| Stop the member, or stop using it, before it is removed | Not built at first. Of two servers, the one that goes is needed to commit its own removal. The others read from it too, and one that is cut off learns of its removal only from etcd, with its own server's polls under way |
| Take the roster's entry first | Not built. That revokes the member's certificate, so a crash between the halves leaves a group of two without a majority for good |
| A mark in the roster that says "leaving" | Not built. It needs a new format, and a removal that failed would leave it to act months later |
| **etcd's own list is the mark** | Built. A server gives up its vote and distrusts its disk before it removes its own member. So if neither is so and its member is gone, somebody has begun to remove it, and it finishes that instead of joining again |

`MemberList` answers from what one member has applied, so that member is first made to apply a write. A server that was already joining when the removal began may
still get a learner. It is promoted only if the roster named it after the learner was made, and every removal, repeated or not, ends by dropping all members that the roster lacks.

**A second reading** removed a server that was cut off, paused, killed or wiped, both wholly and halfway. In one case of the eight it joined again: halfway, with an empty disk, which is in doubt for a reason of its own.
Its vote in the roster shows just as well that it did not remove the member itself, so that now counts too. The sweep lists the members before it reads the roster, and removes them by id, so it cannot take one that the roster names.

**The panic** was at first only kept out of the log. Under the recorder's load five of eight removals ended in another, from a `Status` call.
The first option was [built after all](bugs/a-removed-etcd-member-panicked.md): a member can go on voting while nobody uses it.

## A paused group that was not healthy after 150 s

That was seen once, at a load of 300 ([audit-runs](audit-runs.md)). Reading found no state that outlasts the load. The group went on confirming batches, so it had a
sequencer and etcd had a majority. What failed was `cluster status`, which gives a new process 2 s to connect, shake hands and be answered, when single steps took up to 4.8 s.
The servers count silence in their own ticks, and each wait for etcd doubles. It was not reproduced, so it stays among the known issues.
