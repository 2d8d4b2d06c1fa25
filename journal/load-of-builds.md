# A load that is shaped like builds

**The problem.** `ahead-lab load` sent batches of 20 operations, and the servers were tuned to that. A real full build sends half a million guesses in batches of up to thousands, and meets
another limit: the sequencer's one thread. Real builds cannot be the load, since each takes 100 s of a client's processors.

| Option | Verdict |
|---|---|
| Replay a recording | It fits one lab's inode numbers, all clients read one tree, which flatters the row cache, and no verdict can be checked |
| Generate the batches from the tree's shape, after a recording | Chosen. Each client has its own tree, and knows what every answer must be |

**What a recording showed.** `make -j8` of 20 blocks of the chip workspace, 60 ms away, with a warm cache. Five times these figures make a full build.

| | Recorded |
|---|---|
| Names that exist; that do not | 26,157; 37,514 |
| Guesses of access; attributes; content | 16,614; 23,604; 749 |
| Creations; writes; other mutations | 883; 4,541; 75 |
| Bytes written | 2.2 MB. An object file takes eight writes of about 190 bytes, out of order |
| Batches | 203. All but one were dated, none asked for a hold, and none repeated a guess |

The script makes the same kinds of step in the same order, and a full build has 460,000, where the recording would have 550,000. Fewer absent names repeat in its larger batches.

**What it costs the servers,** at 989d9ddd on a quiet machine of 32 cores, in three runs each:

| Processor seconds for a full build | A real one, alone | One of 32 simulated ones |
|---|---|---|
| All three servers | 1.9 to 2.3 | 2.3 to 2.7, of which 0.6 loads rows that the crowd has pushed out |
| The sequencer's thread | 0.60 to 0.74 | 0.41 to 0.47, or 0.47 to 0.54 for a real build's number of steps |

So the load is about right for the servers as a whole, and a quarter too kind to that thread. With [stamps](folder-stamps.md) it is kinder still: 0.15 against 0.32.

**What is checked.** Every output's size and hash in its verdict. That a guess about a shared header fails if the header's edit was confirmed before the batch was sent, and fails only if an edit is
saved or on its way, with a correction. That no other step fails, and that the batches behind a failed one are skipped. Every inode and content that a client with an empty cache fetches.

**What it leaves out.** Read leases, so an empty build guesses all that `make` looks at, as on a virtual machine. Warnings of a header's change, so more batches fail than a real job's.
The removal of old outputs: each build writes a directory of its own, about 11 MB.
