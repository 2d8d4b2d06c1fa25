# Four defects at the edges of etcd, RocksDB and OpenSSL

All four were found by reading those projects' sources and change logs. None had shown in a test.

## A stale read of etcd could confirm a guess

Before 3.4.42, etcd can answer a linearizable read from the past (etcd issue 20418, "Stale reads caused by process pausing"). Debian 12 has
3.4.23. While a peer is silent or slow, a sequencer confirmed its epoch with such a read, so a deposed one could pass a stale guess.

The first plan was to change that one read. But a restarted server also became `informed` by one, and the quick leadership check takes an
informed server's word that there is no successor. Other reads chose how far a server must catch up. So the default was turned round:
`EtcdLog::control` now goes through Raft's log, as a transaction that erases a key which never exists. Only two polls use `recent_control`, and
what they learn only ever rises. An idle cluster therefore writes no more than before.

The race inside etcd was not reproduced: it needs a pause at a certain point of a retry. `stale_reads_test.cc` gives the real `Leader` and
`Trimmer` a mock member that answers reads from the past. Before the change the deposed sequencer confirmed, and the restarted server denied the
succession.

Median time of `open` and `close` on the mount, with three servers on one heavily loaded machine, no delay and no leases; three runs of 400:

| | Before | After |
|---|---|---|
| All servers up (etcd is not asked) | 0.59, 0.61, 0.42 ms | 0.48, 0.37, 0.35 ms |
| One server dead | 1.50, 1.54, 1.25 ms | 3.54, 3.32, 3.27 ms |

The price is an `fsync` for each round while a server is away, and all waiting requests share a round. Trusting reads from 3.4.42 on would win
it back, but would rest safety on a version string, for 2 ms beside a link of 60.

`audit_home` still compares plain reads of three members. A stale one can at worst have a sound member rebuilt.

## RocksDB's table format

Reproduced with a small program. RocksDB 7.8.3 could not open a database of 9.11.2 ("unsupported format_version: 6"), and servers catch up by
copying each other's files. With `format_version = 5` it could. That is 7.8's default, so nothing changes on Debian 12, and the unit test can
fail only where RocksDB is newer. The server itself has not been built with RocksDB 9.

## TLS keys were never changed

TLS 1.3 allows AES-GCM about 24 million records under one key, or 390 GB, which a link between servers can pass in an hour. OpenSSL leaves that to
its caller. Each side now sends a KeyUpdate after 65,536 records, which is a GiB at most. OpenSSL handles one inside `SSL_read`, so older
releases need nothing. Counting records and not bytes is the cautious choice, and lets the test see three updates in a second.

The links to and between etcd's members belong to gRPC and Go, and are not covered. They carry only log records of up to 64 KiB.

## The revocation list

etcd 3.6 parses it with Go's `x509.ParseRevocationList`, and refuses the connection if that fails. Go 1.26 called our version 1 list in PEM
"malformed crl", and accepts the version 2 list in DER. So does etcd 3.4.23, as the tests of removed servers show. Each server writes the file
anew as it starts, so there is no upgrade step. etcd 3.6 itself has not been run.
