# One mount for every user of a machine, and groups that change

**The problem.** A client was one user with one certificate, which listed at most 32 groups for two years. Chip engineers log in
to shared machines and change projects weekly. These were chosen by reasoning and then tested; we timed none of them against another.

## Who says who a request is from

| Option | Outcome |
|---|---|
| A uid in every message, as NFS's `AUTH_SYS` has | Every place that takes identity from the connection would need to change, and each that we missed would be a hole. Followers answer fetches without a `Hello`. |
| The host as an intermediate authority | Existing clusters' authorities say `pathlen:0`, so they would all need new ones. |
| **Proxy certificates (RFC 3820)** | Chosen. OpenSSL verifies them, the protocol does not change, and a connection still has one user. The server reads the limits from the host's certificate, and ignores a proxy that anybody else signed. |

## One cache

A job maps its daemon's index and opens its segments, so one plain cache would show every user all the others' files. Asking the
daemon for each descriptor would put a message on the path that makes builds fast. But the office cache already shares content among
users who do not trust each other, by keys that only readers get. So the daemon holds one, and each user keeps a working copy.
That costs disk, and no new reasoning about who can read what. Eight users who read 8 MB at once fetch it once.

The working copy is root's, with an access list. Had the user owned it, they could have changed the bytes that the daemon then puts
into the kernel's page cache for everybody.

## What the kernel shares

We first meant to give each user their own FUSE nodes, and so their own page cache. But a dentry leads to one node, so it would be
dropped at every change of user, and a JVM that reads `/proc/self/exe` would find "(deleted)". With common nodes, one user's open
file could refill the pages from an old version after another's `open` had dropped them. So a read first catches up with the newest
version that any user has shown.

One thing has no cure that we found: the kernel drops a dentry when *any* caller's revalidation fails, even with `EACCES`. Answering
success and refusing the next step would show names and attributes behind a wall. `default_permissions` would have the kernel judge by
the groups of the login, and lets root through. So the daemon looks the folder up again for those who stand in it.

## When the directory is down

NSS answers "no such user" both for a deleted user and for a dead directory, and `getgrouplist` silently leaves groups out. Falling back on
the certificate's groups would give access back to somebody who had left. Falling back on none would fail builds with `EACCES`, and
would let a user past a mode such as 0604. So such a user is refused, and their work waits. A client that has never been welcomed
gives up at once instead, or a service account that touched the mount would hang for five minutes.
