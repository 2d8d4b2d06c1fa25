# Walls between users

**Problem.** A chip firm keeps its projects apart by group. An independent audit, with an ordinary user's credentials,
got through in four ways. An engineer who had left a project read, wrote and moved its files by inode number, since
owning a folder ended the check of those above it. Scanning numbers found files below a 0711 folder, and removed ones.
A revoked user got a file from the office cache with its SHA-256. And whether a deduplicated batch passed gave away a
six-digit key in a 0600 file in 7 s. We had taken each of these decisions on purpose, to save a lookup or a few bytes.

## Numbers

Checking every folder up to the root is simple. Ownership now gets a user through that one folder, since they could
`chmod` it anyway, and that keeps `chmod 0 .` from cutting off one's own open files. The hard part is what permissions
do not decide: a name in a folder that cannot be listed is a secret, and a removed file has no name.

| Option | Why not, or why |
|---|---|
| Tell the servers of each open and close | An open is a guess, and under a read lease no message at all. 2,400 clients' open files would have to survive a failover and reach the followers |
| Log a row when a user looks up an unlisted name | Followers answer look-ups and cannot write, and a speculative look-up would leave a trace on a server's disk |
| Random inode numbers | They end the delta coding of batches and the locality of the store, and a former member keeps them |
| A capability in every guess | Guesses are most of the bytes that go up, and are now a few bytes each |
| **A signature with each inode, presented only after a refusal** | Four or five bytes for each inode that comes down, and nothing up. No state outlives a connection |

Only the last was built. The signature covers the version, and a row notes the version at which its inode was last
moved, so renaming an unlisted folder voids the old handles. It is 32 bits long, which is enough because a connection
gets one wrong guess.

**Cost to the sequencer**, on a quiet machine: 600 simulated clients offering 150,000 operations a second, four runs each.
Its thread took 2,238 ns for each step before (2,147 to 2,367), and 2,282 after (2,214 to 2,395). We had planned a cache of
open folders that outlives a batch, and did not build it: it would need invalidating at each `chmod`, move and change of
groups, and there was nothing left for it to win.

**Cost on the wire.** An ordinary user built 15 blocks of the workspace below a 0711 folder, over 60 ms, once with 0.1
and once with all of this and the round's other changes. A cold build brought down 3.78 and 3.90 MB, a warm one sent 363
and 351 KB and brought down 46 and 90 KB, and a no-op build moved the same bytes. We did not find out why the 46 doubled.

**What failed.** When a colleague replaces a header, a job's guess about the old file is refused for want of a handle,
though its guess about the name is wrong anyway. At first the client then skipped the second try, and dropped the doubtful
conflicts from the verdict. But a verdict promises to list every wrong guess, and the simulator's model checks that. So
the client always tries again, and that rollback costs a round trip more if the file was somebody else's.

## Deduplicated uploads

A proof that the client holds the bytes stops theft by hash, but not guessing. We thought of a receipt, signed by the
server, for each chunk that a user has uploaded or been sent. That leaves the sweep as an oracle: upload a million
candidates, remove them, and see which one survives. Remembering a truncated file's old root has the same flaw.

So an omission names a file that its sender may read, and the answer depends on nothing else. For a file that is
truncated and written again, the connection keeps a snapshot for a minute. What we lost: a block is left out only if the
client has lately touched a file that holds it, and a file that is overwritten in place is its own origin for one batch.

## The office cache

| The key depends on | Why not, or why |
|---|---|
| The hash, and a secret of the servers' | Anybody gets the key for a guess by writing it to a file of their own |
| The file | Safe, but fifty workspaces with the same sources would cross the link fifty times |
| **The audience, and a count of revocations** | Whoever can get the key may read all that is under it. A project's workspaces still share |

The server works out the audience, and a client stores a blob only under a key that came with it: its own idea of the
folders above may be stale. A folder's bundle had been a second oracle, since it held the hashes of 0600 files for their
owner. Those inodes now travel beside it. Each revocation makes every office cache cold; changing only the keys that the
user had would need their groups, which a revocation by name does not say.

## The fuzzer

Searching the answers for a secret string misses a leak of one bit. The intruder fuzzer now runs two shares that differ
only behind the walls, and requires the same bytes from both. Each of these planted bugs failed it, from an empty corpus:

| Planted bug | Inputs tried, about |
|---|---|
| An inode's owner reaches it through any folder, as before | 700 |
| A handle from before a move still counts | 1,100 |
| A removed file needs no handle | 3,300 |
| A block is copied from a file that the user may not read | 800 |
| Read leases outlast a closed folder and a lost group | 2,400 |
| A number that is out of reach gets `EACCES`, and an unused one `ESTALE` | 2,700 |
| The change stream checks only the folder's own mode | 2,600 |

Without a planted bug, 25,000 inputs in seven minutes found nothing, starting from those runs' corpora.

It tries about 70 inputs a second on a busy machine, since each builds two shares. So it starts on long inputs at once:
with libFuzzer's default, they were still six bytes long after 20 s.
