# Deployment: what a first installation showed

The package, its systemd units and `ahead top` had passed every test and had never been used. So we followed
docs/install.md to the letter on four separate machines: three servers of 2 cores, and a client of 4 cores that was
60 ms away. Each ran a minimal Debian 12, booted with systemd as its first process in a container on the machine's own
network. The servers' folders were copied over HTTP rather than with `scp`.

## What worked at once

| Step | Result |
|---|---|
| Install, found the cluster, reboot all three servers one after another | It came back by itself, and a waiting `ahead shell` carried on |
| Import 61,606 entries, killed after 3 s, interrupted after 3 s more, and run again | The third run copied the last 30 MiB and verified everything in 4.1 s |
| A user who is not root builds from an empty cache | 19.1 s against 14.5 s on that machine's disk, with the same output (one run each) |
| A colleague edits a header in mid-build | Two rollbacks; `--explain` named the file and the writer |
| Back up and `fsck` during a build; restore into a new cluster; export with an interruption | 5.3 s, 1.8 s and 2.1 s; the export differed from the imported tree only by that header and the build's output |
| A stranger, a revoked user in mid-job, a user outside the group, another user of the machine | Each was refused; the revoked user's job ended after 5 s with the reason |
| Upgrade one server at a time; rebuild one from an empty disk; purge the package | As documented |
| `/metrics` | Passes `promtool check metrics` |

## What we stumbled over

- **`systemctl --user enable --now ahead-client; cd ~/share/chip` failed**, because the service counted as started
  before it had mounted anything. `systemctl restart ahead-server` likewise succeeded on a broken configuration. The
  services now tell systemd when they are ready. A server does so once its settings and credentials are read, not once
  it serves: the first server of a new cluster would otherwise wait for two that its administrator has not started yet.
- The mount vanished at logout. That is systemd's rule for a user's services, and the guide now turns on lingering.
- `ahead status` counted other users' mounts, and so asked which one was meant.
- The office cache's service had no configuration file, and its guide named a folder that the service cannot write.
- After an upgrade that changed the protocol, `ahead doctor` would have found nothing wrong, since any version answers a
  ping. It now says Hello as well. Our first attempt reported the closing of the connection instead of the refusal
  before it, for healthy followers too.
- In the same upgrade, a new `ahead run` was accepted by an old daemon although the verdicts that they exchange had
  changed. The version of their protocol now includes that of the servers'.
- A revoked client dialled every server once a second for ever, and each attempt was a line in the server's log.
- A follower's last log line said that it had no majority, long after it had one.
- `--explain` named one file three times, and its writer only by number. `ahead warm` on a forbidden folder reported
  success.

Reading the code afterwards showed two more. Under `ahead run --wait`, a stalled job did not say why. And an address
without its port was not reported with its line, but as a server that never answered.

## A wrong guess of ours

`make` failed to link in the restored copy, and we suspected the backup. It had caught `ar` between creating an archive
and filling it, and `make` then took the eight-byte archive for up to date. A power cut does the same to a local disk.
The guide now says so.

## Not tried

Perfetto itself: neither Debian 12 nor npm packages its viewer or its trace processor. The trace of the build above,
with 932 spans, loads without a warning in Catapult's trace viewer, which defined the format that Perfetto imports.
