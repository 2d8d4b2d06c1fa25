# A server that cannot start a thread

## The problem

A runaway daemon once used up a machine's process ids, and an unrelated server died of an uncaught `std::system_error`. A limit such as
systemd's `TasksMax` does the same. With `RLIMIT_NPROC` lowered to 1 on a running server, making a volume or winning an election aborted it,
and the death of its etcd member made it exit. A shortage usually hits while something else is wrong, and the restart then fails too.

Our own code starts threads in about thirty places. RocksDB, gRPC and Asio's pools and resolver start more, and each aborts or throws.

## Options

| Option | Verdict |
|---|---|
| Catch the exception at each place | Not built. It cannot reach the libraries, the next new thread would be forgotten, and most places have nothing to do but try again. |
| Start every thread at the start | Not built. Volumes come and go, and each has its own store, log and sequencer. |
| Link the server with a `pthread_create` that waits | Chosen. One function covers every place, the libraries too. Descriptors are treated alike. |

Waiting alone would have been worse than aborting in one case. A server that has won an election says that it leads, and only then starts the
sequencer's threads. Had it waited there, nobody would have taken over. So a thread that must wait on the way to leading withdraws the claim
(`Log::step_aside`). It stays blocked until the shortage is over, so it does not stand again meanwhile. A sequencer that already works goes on:
if any wait made it resign, one volume too many for the limit would take down all the others, on every server.

Two callers must not wait, since they serve other connections: the helpers of `in_parallel`, and look-ups in the directory of users. They use
`try_to_start_thread`. A look-up that gets no thread is tried again, and to its user the directory is slow. The directory's reviewing thread
now starts with the volume, and not at the first such user, which costs one idle thread for each volume.

A server that is told to stop while it waits exits at once with status 1. That is a crash as far as its data goes, and loses nothing saved.

## Limits

- Builds with sanitizers keep their own `pthread_create`, and still abort.
- jemalloc looks `pthread_create` up by itself, for its background threads.
- etcd dies if it cannot start a thread. Its server starts it again when it can.

`tests/system/cluster/test_server_threads.py` has four cases, and all four failed before.
