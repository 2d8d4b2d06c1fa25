# The layout, and the words

Version 0.1.0 is commit 7a3fd9a (tagged `v0.1.0`; the hash is recorded here because tags do not always travel with a
clone). The baseline that it was measured against is bba6160. Journal entries from before this one use the paths and
words of 0.1.0.

## The problem

`src/` had 26 folders side by side, which hid that there are three programs. The layout check only asked that a folder
include those listed before it, so the runtime was allowed to include the server. Nearly everything was in one
namespace, where `Change`, `Entry`, `Key` and `Table` each named two types, so that a job and a server could not be linked
into one simulator. An independent review also counted about a hundred words of our own that nobody could search for.

## What we did

There are now seven top folders, each with a namespace, and `tools/check-layout` lists the edges between them and the
layers inside them. The move was one commit, made by a script, before any other work of this version began.

| Option for the shared folders (`base`, `fs`, `wire`) | Outcome |
|---|---|
| Ordinary namespaces, with a prefix at each use | `Result`, `Inode` and `Ino` are on a large share of all lines, and would each gain a prefix that says nothing. |
| Ordinary namespaces, and `using namespace` in each program | Needs a header that every file must remember to include. |
| **Inline namespaces** | The names are distinct for the linker and the debugger, and need no prefix. Chosen. |

The server, the client and a job have ordinary namespaces, so using one from another does not compile by accident.

Two things had to move for the edges to hold. The layout of the cache's shared memory is a contract between the daemon
and jobs, so it is in `wire/local` beside the daemon's socket, and a job includes nothing of the client. Deduplicated
uploads and bundles are messages, so they are in `wire/content`, and the hash trees in `fs/content` know no protocol.

At the move, 26 of the runtime's includes reached upward. Some were files in the wrong folder. The rest are real: the code
that waits and handles signals must let checkpoints and mappings act. Those functions are declared in
`kernel/upcalls.h`, and the check allows no upward include at all. A table of function pointers would have hidden the same
calls from the reader and from the compiler.

We kept the word "folder". It is a standard word, and the one that our users' documents use.
