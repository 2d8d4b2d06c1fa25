# Formats that can change

## The problem

In 0.1 every field of every message and row was positional, trailing bytes were an error, and five separate version
numbers each had to match exactly. The documented rolling upgrade could not cross a change of the peer protocol: the
upgraded server heard nobody, and waited. An independent review found that by reading. Leases, volumes, snapshots and
quotas each change the wire or the store, so every one of them would have meant stopping the whole firm.

## How a struct gains a member

We encoded and decoded a listing of 1,000 files, an inode and a name for each, which is the commonest large message. The
times are the best of 300, from two runs on a busy machine. Protobuf had an arena; its decoding leaves out the copy into
our own structs that it would also need.

| Option | Bytes a file | Encode, ns | Decode, ns | A store from 0.1 |
|---|---|---|---|---|
| Protobuf | 118 | 97 to 132 | 110 to 134 | Every row must be rewritten |
| A length before each struct, as in Ceph | 100, by counting | not built | not built | Every row must be rewritten, or two decoders kept |
| **Tagged fields after the value, as in Kafka**, none in use | 98 | 46 to 47 | 46 to 70 | Opens as it is |
| The same, with one added member in every name | 103 | 53 to 76 | 102 to 159 | |

We chose tagged fields. A value that uses no added member is byte for byte what 0.1 wrote, so there is no migration to
get wrong or to interrupt, and old backups and etcd's values stay readable with no second decoder. Protobuf is the usual
answer and is already linked, but it would have put a fifth more bytes on the link and a conversion on the sequencer's
path, and `ahead run` would have had to load it at each start.

The price is that a value with tagged fields is decoded twice, since only reading the fixed part shows where it ends. If
a member that is always set is ever added to `Inode`, decoding listings will cost what protobuf does. A marker at the
front would avoid that, but the only marker that no old value begins with is a redundant varint, which is a trick that we
did not want to explain.

## Who decides that something new may be used

| Option | Why not |
|---|---|
| Each connection agrees on the lower of its two ends | After a failover the client sends its batches again, perhaps to an older server. |
| The cluster version in etcd's membership | A single server has no etcd, and a copied store would not carry it. |
| An operator's command raises it | One more step to forget. It does allow going back for longer, and could be added. |
| **A row in the store, raised by the sequencer when all have reported** | Chosen. It is ordered with the rows that depend on it. |

A server can report the new version and be put back to the old release just as the version rises. So the store checks
the row as it applies each entry, and not only when it opens.

## What we found on the way

`ahead cluster status` said that "one more may fail" as soon as a restarted server voted, though it might still be copying
a whole store. An operator who followed our own instructions would then have stopped the next server too soon. It now
counts only servers that hold everything up to the log's head.

The rolling upgrade is tested against a second build, made from today's source with new members and a higher version. We
would rather test against the last release, but 0.1 cannot negotiate, and building an old commit needs the history.

## Clients of versions 6 and 7

No released client speaks them, so the server now refuses one by name. That let four things go: the answer to
`RenewLeases`, the shortened list of groups, the rule for clients that do not expect times to go back, and the daemon's
second local protocol, whose peers were served without its memory.

We had expected to delete every test of a version below 8. Most of them read the *agreed* version, though, and that is 6
or 7 between two of today's programs until the sequencer of an old store has heard from every server and raised it. A
cluster of that age that starts with one server down stays there. Raising the version as the store opens would remove
the case, but it would also lock out a server that really is old, with no way back. So those tests stay, as readers of
stored data.

A second reader ran the clients and jobs of formats 8 and 9 against it, and read that a stray `RenewLeases` gets `EINVAL`. The two test cases that went used the protocol that is now refused, and a third asserts that refusal.
