# `ahead shell` as a login shell, and as a farm job's wrapper

A trial of a working day found five small things in the way. `tests/system/jobs/test_login_shell.py` has each.

| Problem | Options | Chosen |
|---|---|---|
| It refused to start off the share | Read the client's configuration; an environment variable; the table of mounts | The table: the user's mount that is nearest to the folder. A shared host's users have no configuration. A tie is an error |
| `/etc/passwd` takes no options, and then `$SHELL` is the wrapper | A setting; a script for each site; the link's name | The name, as `ahead-shell-tcsh`. Without a client it runs the shell plainly, or a dead daemon would lock its user out |
| tmux showed the wrong folder | A real `chdir` in each process; `ahead shell` follows its foreground process | The second, on a thread, twice a second. The first costs a round trip for each `cd`, and tmux looks at `ahead shell` anyway |
| A correct program built with ASan exited with 1 | Set `detect_leaks=0`; run it on the plain mount | The mount. The first would hide real leaks. Each `execve` reads the dynamic section once more, and only a program with `DT_PREINIT_ARRAY` has its names searched |
| `io_setup` gave `ENOSYS` | Imitate it; leave it to the kernel | The kernel, since libaio and QEMU read its ring directly |

## `$TMPDIR` after the job

A farm job inherits the variable, and `mktemp` failed once the empty folder had gone. Keeping it always would leave three folders for every `ahead run`. Using an ended job's folder again for the next
would let the old farm job's `rm -r $TMPDIR` take the new job's files. So it stays only when the environment has had a way out: a shell, a network connection, a plain program, or the path in bytes that go to the share.
That misses an environment that is saved to a local file, and a job that is killed.

## What a second reading found

- `su - USER -c COMMAND` failed with tcsh, which refuses `-l` beside any other word. The shell now gets a dash before its name, by one more `execve` inside the job.
- A frozen daemon locked its user out. The link now waits 10 s for its first word.
- A signal for `ahead run --explain` inside a job ended that wrapper alone, and its command ran on. It now passes signals on, and its command dies with it.

## Figures

One run each, on a busy machine.

- dd, fio and qemu-img with `O_DIRECT` over 20 ms all give local disk's answers. They took 3.4 s in a job, 4.4 s on the mount and 0.9 s locally. Each asynchronous write costs a round trip.
- One shell ran 1,400 rounds of six commands. Its shared memory stayed at 18 MiB, and its supervisor at 21 descriptors. The supervisor's own memory went from 0.5 to 1.4 MB. Its record of batches grows up to a cap of 4 MB, which would explain that.

**Our wrong guess** was that a login shell which spun at its first prompt was our doing. bash 5.2 does that by itself with `$(</proc/$PPID/comm)` in `PS1`.
