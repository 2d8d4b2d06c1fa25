# Commands that cannot lose the share

## The problem

An independent review ran our administrative commands as a tired operator would, and lost the share twice and opened a
project once. Each command had trusted something local: a count of votes, a file name, a folder's list of certificates, or
the source's mode. We went through them all with three questions: what does the cluster really hold, what would this
destroy or open, and what happens if it is interrupted?

| Command | What was wrong | Now |
|---|---|---|
| `cluster remove` | It counted votes, but a server votes while it copies a store. | A majority of those that stay must hold everything up to the log's head. |
| `cluster status` | It counted such a server as a spare. | It does not. |
| `cluster init`, `user add` | An interruption left a folder that made the next run refuse. | The folder appears whole or not at all. |
| `backup` | It replaced any file, and wrote into a `.partial` that another user had made. | It replaces only this cluster's backup, and creates its own file. |
| `restore` | An interruption meant emptying the share by hand. One bad symlink stopped it. The share was open meanwhile. Revocations came only from the local folder. | It resumes, skips what 0.1 should have refused, closes the share, and takes revocations from the backup too. |
| `import`, `export` | They gave existing folders the source's mode, appended to any shorter file that began the same, and dropped default ACLs in silence. | They open nothing that exists, extend only their own unfinished files, and list what they leave out. |
| `user revoke`, `user list` | They knew only the certificates that this copy of the folder had issued. | Revocation is by name, at the servers. |

## Revoking certificates that we have never seen

| Option | Outcome |
|---|---|
| The servers keep the register, and refuse what is not in it | Issuing would need a running cluster, and every 0.1 certificate would have to be entered. |
| Void all that were issued before the revocation's time | A certificate from a machine whose clock ran fast would escape, and one that was issued again in the same second would not work. |
| **Each name has a generation** | Chosen. Revoking raises it in the log, and a certificate carries the one that its issuer knew. |

A folder learns a generation only from the servers, so no certificate is ever ahead of them. A stale folder can only
issue one that is already void, and `user add` asks the servers first to avoid even that. Those of 0.1 are generation 0.

## Resuming a restore

Our first plan was to restore into a staging folder and start again after an interruption, which for a large share
throws away hours. The mutations are a function of the backup and the leased inode numbers, so it is enough to record how
many were saved, in the same batch. We first thought of keeping that count in an extended attribute. But a late batch from
a killed run could then move it backwards, and every later run would stop at `EEXIST`. The count is now a file's name, and
each batch renames it, which fails unless it is what that batch expects.

## Telling our unfinished folders from a project's

An import makes folders private until they are full, and a second run must finish them, so it used to give every folder
the source's mode. A project's own 0700 folder looks just the same. A record of what we made would have to be kept
somewhere on both kinds of tree, and saved with each creation. Instead the mode is the record: unfinished files and
folders are private *and sticky*, which serves no other purpose.
