# Programs that cannot run under the filter

## The problem

An independent review found that `ahead shell` was no shell to live in. gdb and strace failed, valgrind crashed with false
reports, `sudo` and 32-bit tools were refused, and the `ahead run --wait` that the messages advised was itself refused
inside a job. Three facts about seccomp are behind all of these: a filter can never be removed, it needs `no_new_privs`,
and it knows one ABI. Only a process that does not descend from the filter can run such a program, and in a job that is
the supervisor.

## The options

| Option | What it needs | Verdict |
|---|---|---|
| Emulate `ptrace`, namespaces and a second ABI | A second kernel, and setuid would still be impossible | Rejected unbuilt |
| A stub in the job, and the program beside it | The stub relays every signal, stop and status. It cannot catch `SIGKILL` or `SIGSTOP`, and a signal to the group arrives twice | Rejected unbuilt |
| The program takes the place of the real process | Nothing new: a rollback already gives a `Process` another real pid, and the reaper already reports on it | Built |

The third has no cost that the second lacks, so there was nothing to measure between them. The old real process stays only
so that outsiders can use the pid that they know. It leaves the process group, so nothing arrives twice.

The hand-over happens after a real `execve` of the runtime, not before. That call already closes descriptors, ends
threads and releases a `vfork` parent. The price is that a late failure is an exit status rather than an error from
`execve`, as it already is for a missing dynamic linker.

The launcher is the runtime's own program, not a fork of the supervisor. Both ends of their protocol are then in one file,
and the supervisor, which has threads, only calls `posix_spawn`.

## Telling which programs

Mode bits, file capabilities, the ELF class and the rules of `binfmt_misc` can be read. That a program will trace cannot.

- Going by imported symbols would catch gdb, but Perl imports `chroot` and newer Pythons import `unshare`. They would
  silently lose all speed, and every `execve` of a build would read a symbol table.
- Going back to the `execve` when a refused call is made fails for gdb, which has printed and forked by then.

So tracers and sandboxes are known by name, the configuration can add names, and the message for `ptrace` says so. The
list decides only whether a program works, never how fast one runs.

Every setuid program leaves, even if it would gain nothing. The old test let root's own `sudo` into the job, where it then
could not change its user.

## Descriptors

Our first version gave the program a new description of each open file, at the same offset. That loses data in
`{ a; strace b; c; } > out`, where `c` overwrites what `b` wrote. Handing the offset back at the program's exit would mend
that case, but not `make -j > log` with one recipe under valgrind. So the description becomes the kernel's for all who
hold it, as a pipe does (`runtime/syscalls/hand_over.h`).

## What it costs

Twenty starts of `/bin/true` in a subfolder, on a busy machine:

| Milliseconds for each | No delay | 60 ms link |
|---|---|---|
| In the job | 4 | 5 |
| Plain, first version | 14 | 259 |
| Plain | 14 | 135 |

We had expected two round trips, one to confirm and one to enter the working folder, and measured four: the folder was
entered, checked, and entered again by descriptor. A program that stays in the job pays one `fgetxattr` and a scan of the
list.
