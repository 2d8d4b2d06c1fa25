# The office cache

**Problem.** Fifty cold clients should pull a workspace across their link about once, through a machine that is trusted
with nothing. One client pulls the 60,000-file workspace in 23.2 MB, of which about 6 MB are names and inodes.

**Options.**

- A proxy that speaks to the servers needs credentials, and would have to enforce permissions.
- Keys sent with the metadata, as first designed, add 32 bytes to each inode. But the server already tells a hash only
  to those who may read the content, so the hash is the key, and the server needs no change.
- Sharing only content leaves 50 × 6 MB of metadata, thirteen times the workspace. So a folder's listing with its inodes
  became a blob too, for which the server sends a digest.

**Measured**, on one busy machine, 60 ms, one run each. Bytes down the office's link, for all clients together:

| | MB | |
|---|---|---|
| One client, no office cache | 23.2 | |
| 6 clients, a model of the build | 25.9 | |
| 50 clients, the model, first version | 1,030 | no better than without |
| 50 clients, `ahead warm` | 32.2 | 29 s; the cache used 15 s of CPU and 330 MB |

**What failed.** With 50 clients everything was slow, claims ran out after 5 s, and a claim that ran out let all its
waiters fetch: a herd just when things are slowest. It now passes to one. We blamed the slowness on the server, and were
wrong: `2s / 4` is zero seconds, so each client that awaited the office spun on its timer. Six clients on 32 cores had
not shown it. The cache also grew to 2 GB, copying each blob to 49 waiters at once; it now reads a blob only when that
socket has room. The model was not run again with 50 clients.

The cache's one thread serves about 200,000 small blobs a second, uncompressed. Packing a folder's small files into one
blob would be the next step.
