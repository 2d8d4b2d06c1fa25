# Getting between a program and the kernel

**The problem.** A build makes 400,000 look-ups in about four seconds. The design's measurements, per `stat`:

| Mechanism | 1 process | 12 processes |
|---|---|---|
| Local ext4 | 0.67 µs | 6.3 |
| A call into shared memory | 0.02 | 0.02 |
| A seccomp trap handled in the process | 1.8 | 2.0 |
| seccomp user-notify | 4.7 | 64 |
| ptrace | 67 | 109 |
| FUSE without kernel caching | 392 | 356 |

So the runtime is in the process, every `execve` starts it, and the filter is the safety net.

## Who changes the job's state

Sending every effect to the supervisor would have kept it all in ordinary C++, safe from processes that die. We counted
40 such calls for each compile, each two context switches on a machine with no idle core, through one thread. We chose
shared memory and one lock, and did not build the other. The lock then became the bottleneck:
[build-speed.md](build-speed.md). A process that is killed from outside while it holds it ends the job.

## What is ours and what is the kernel's

The spike shared offsets and pipes with the kernel and repaired them after a rollback; it left consumed pipe data
unsolved. Here offsets, pipe contents, the working folder and the process tree are the job's, so undo edits a table, and
bystanders' writes are simply played again. Every descriptor still has a real one behind it, so numbering and
close-on-exec stay the kernel's. A pipe that meets `epoll` or `splice` turns real for good.

A held local file is a real `O_TMPFILE`, linked into place once confirmed. Its inode number is true from the start, and
no descriptor has to be switched over later.

The program's signal handlers never run inside the runtime. A signal that comes there is put back, the call ends as the
kernel would end it, and it comes again in the program's own context.

## The fast path

Traps were 4 of the 20 CPU-seconds that the first version added to a build. The spike patched hot sites in each process,
which costs a private copy of each page, in processes that live for milliseconds. Instead the job keeps one patched copy
of each small library's code, and maps that in its place. Stubs go in the zeros that pad the code to a page. Afterwards
the same profile showed 0.7 s.

The cost: profilers no longer find symbols for libc's code. `AHEAD_NO_FAST_PATH=1` turns it off.
