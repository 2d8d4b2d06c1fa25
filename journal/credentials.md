# Credentials: two authorities, and revocation through the log

## Two authorities

etcd admits any certificate that its authority has signed. With one authority for everybody, any user could have read
the whole log, which holds every user's data. The options were etcd's own accounts, a firewall, or a second authority
that etcd does not trust. The last needs no state in etcd and cannot be forgotten, so we built only that.
`test_security.py` tries root's user certificate on both of etcd's ports.

The same test showed that the peer port turned a user away only after their first whole message, so that they could make
a server buffer 32 MiB. It now does so as soon as the handshake ends.

## Identity is in the certificate

The server needs a uid and groups for every step, 200,000 times a second. Looking a name up in the server's own user
database would follow changes by itself, but makes three machines' answers part of a replicated decision, and a slow
directory a stall. We put the numbers in the certificate. The price is that a change of groups needs new credentials,
and that 32 groups is the most.

## Revocation is a row in the log

A list in a file on each server misses the server that is down, and the one that is later rebuilt. As a row, it reaches
those by the means that data does, and no server can lead without it. The test revokes a user, wipes a server, restarts
all three, and tries each. The price is that revoking needs a majority; but without one, nobody is served anyway. TLS
session resumption is off, since it would skip the check.

## Fuzzing for what a user can do, not only for crashes

Random bytes rarely get past the decoder to a real inode. So `intruder_fuzzer.cc` builds well-formed messages from the
numbers, names and hashes of another user's files, and after each input asks three things: did the secret appear in any
answer, did those files change, and does `fsck` pass? It found nothing in 390,000 inputs. To see that it can, we made
each of the server's two access checks always say yes, in turn; it caught each within 3,400 inputs.

## Sanitizers on uninstrumented libraries

Under TSan, Debian's RocksDB and gRPC gave reports in 45 of 203 tests, because it cannot see how they synchronise.
Suppressing them by library made it worse: TSan then missed their locks too, and gave 5,800 reports in our own copies of
their data. `ignore_noninstrumented_modules` left only the cache index's readers, which race by design and check
afterwards. The price is that TSan does not see copies made inside those libraries or libstdc++.
