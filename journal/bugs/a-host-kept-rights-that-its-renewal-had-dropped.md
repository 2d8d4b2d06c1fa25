# A shared host kept the rights that its renewed credentials had dropped

Bug: setup1
Found by: a tester of the operator's tools

**How it showed.** A host gets new credentials without `--root`, as after moving a filer in, or with other `--users`. They are put in place as the
guide says, and the daemon reconnects. Root is still root on the share, and a dropped user is still themselves, by the old certificate, which is no
longer on disk. A user who has been added is still `nobody`, if they had used the mount before. `host add` does warn that the old certificate is valid
until it is revoked. But once it is, all of these wait out `patience` and get `EIO` until the daemon is restarted, and so does anybody who was
`nobody` before. Users whom both certificates list go on.

**Cause.** Read, and it fits every case that was run. `start_client` in `src/client/fuse/shared_host.cc` settles once whether a uid is itself or
`nobody`. `Tls::renewed` in `src/wire/net/tls.cc` signs a proxy for that same identity. If the new certificate does not allow it, it silently keeps
the old one.

**Fix.** The host looks at the times of its credentials at each call that names no open file, and reads them every five seconds. A user who is somebody
else under new ones gets a new client. The old one is given the new identity's proxy, and stops when it is welcomed so. Changing the uid of a running
client was ruled out: its inode numbers and streams are leased to the old one.

**Cost.** Two `stat` calls for each such call on a shared host. That user's open files and jobs fail. The new client starts with an empty cache in
`replacements/`, since the old one still has its folder, and the next daemon removes that. The spool and the notes of jobs and locks stay in place.

**Test.** `test_a_hosts_renewed_credentials_decide_whom_it_acts_for_from_its_next_connection` in `tests/system/security/test_reissued_credentials.py`.

**Wrong guesses.** We expected a dead client of root's to stop the other users too. It does not. A user's own renewal with other `--ids` groups works.
