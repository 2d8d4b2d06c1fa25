# What a process that runs ahead shows, and cannot help showing

Closes local2, and the reads of k20, as things that nothing unprivileged can make exact. order8 stays open.

## `/proc` (local2)

A process that runs under a guess is a real process. Linux lists every process, with its processor time and memory, to everybody, and lets the same user read
that memory. A pid namespace hides nothing from its parent, and `hidepid` is root's to set and only parts users. Nobody can delay a read of `/proc`, or learn of it. So whatever runs at all under a wrong
guess can be seen to have run, and the only exact client is one that does not run ahead. Blanking the arguments would not help: `pgrep` would then miss the process of a right guess.

`test_proc_shows_a_process_that_came_of_a_wrong_guess_until_its_rollback` asserts both that it shows and that it goes.

## A watcher hears of reads (k20)

To get the bytes of a local file, somebody must open it for reading, and inotify reports every such open, with `O_NOATIME` too. The one flag that keeps an open quiet is the kernel's own, for fanotify's descriptors.
Nor can a user find out whether a file is watched, since other users' `/proc/PID/fdinfo` is closed. So a client that runs ahead past the first read of a local file can be heard doing so under a wrong guess. Every
program reads some: itself, its libraries, its headers. `ahead run --wait` is the exact client.

The proof covers a first read. Later ones could come from a copy, if the supervisor then opened, read and closed the real file in each one's place, for the watcher to hear. That would
narrow the difference and not end it, so it was not built.

`test_a_watcher_hears_of_a_read_that_came_of_a_wrong_guess_and_then_of_the_right_one` asserts what is heard.

What is left of k20 is no such case. A file that the job made in its guarded `$TMPDIR` began without a name, so a watcher who comes while it is still open hears of it under a number.
The supervisor could open it by name, as it does elsewhere, but every mapping of a temporary file would then wait.

## Signals, limits and scheduling (order8) are not of this kind

We set out to prove that they are, since nobody can delay an outsider's `kill` or `prlimit`, and each instruction is a look at them. The proof fails. An instruction matters only through the process's next
step that others can see. Before making each such step the supervisor could check that no signal has come and no limit has changed, and otherwise roll the process back to just before that step.
A signal that comes between the check and the step is one that came during the call. That needs a checkpoint before every write of output and every change, and a batch that is late or has no date
must then go one step at a time. It is very dear, but it is not impossible, so order8 keeps its entry and its expected failure. We did not build it.

A second reading checked both proofs and their tests, and agrees that order8 and the rest of k20 stay open.
