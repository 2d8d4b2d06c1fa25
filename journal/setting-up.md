# Setting up without stumbles

An administrator's trial of the guide met eleven stumbles.

| Stumble | What mended it |
|---|---|
| NFSv4 lists were widened; holes counted against quotas; the package lacked its README | Mended earlier, with [access lists](../docs/use/access-lists.md) and sparse files |
| The guide's `chown` broke the next backup; a volume without a snapshot failed it; a restore renumbered volumes | Mended earlier: see [backups that mislead](backups-that-mislead.md) |
| No cut-over pass; `.snapshot` was copied; a time in 2302 was "Verified" | [The mirror](cut-over.md) |
| `bind` with host names never founded a cluster | A server dials its own etcd member at the bound address, and now expects its own name in the certificate. Dialling the name instead fails behind a NAT, which is what `bind` is for |
| Two settings that decide speed were not in the guide | A table in the step that sets a client up |
| `ahead doctor` faulted a shared host's user | With no settings of their own and a shared mount, it asks that daemon |

## A dozen commands

Most of the guide's commands were `mv`, `chown`, `install -d` and `systemctl`, in three variants. `ahead setup FOLDER` reads from the
certificate whose folder it is, and writes the copy *as* its owner, so there is nothing to `chown`. Having `cluster init` log in to the servers would save two more commands, but needs root's
`ssh` from the machine that holds the authority. The guide's test runs `setup` itself against a stand-in for `systemctl`. Real systemd has not been tried.

A second reading ran the packaged guide through that test from the unpacked packages, with the RPM's programs for every client, and ran the commands of the oldest supported release's guide on today's programs.
The rewritten test had lost its check that an outsider cannot read a project's file by its path, which is back.

## etcd 3.5 and 3.6

Debian 12 has 3.4.23 and conda-forge 3.4.16, so neither has been run. In the sources of 3.5.0, 3.5.37, 3.6.0 and 3.6.18, the flags for members, timing and logging that we pass are all there; in the last of each line the messages for
members, status and alarms, and the framing of the log that `tip.cc` reads, are as in 3.4. One flag is renamed in 3.6, and its old name is gone in 3.7, which is refused until somebody has read how it keeps its files.
The version comes from `etcd --version`, since a member tells its own only once it has a majority. A program that says nothing is asked again, since Go aborts on a machine that is short of threads.

## Configuration files

Of 25 ways to save or type a `client.toml`, none was misread: the parser takes a byte order mark and Windows' line ends. But a no-break space or a lone carriage return got only what the parser had
expected there. Those, curly quotes and UTF-16 are now named, and any other mistake is shown with its line. `"10 gb"` is a size. `"fs1:7440, fs2:7440"` used to pass for one
host, which then never answered, and is now a mistake.

A second run, of 49 variants of a client's and a server's file, found no misreading either. But 27 values typed as a person might type them found four kinds. `"$HOME/share"`, `"~"` and `"~ann/share"` named directories beside the file.
`standby_log = 64` was 64 bytes. `patience = "500ms"` was cut down to 0, and `["gdb, strace"]` was one program. `~` is now the home directory, the timeout is rounded up, and the rest are refused with their line.
