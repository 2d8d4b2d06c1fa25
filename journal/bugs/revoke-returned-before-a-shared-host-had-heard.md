# `user revoke` returned before a shared host had heard

Bug: revoke1

**How it showed.** Alice and Eve have one file mapped on a shared host, and Eve is revoked. The command returned 0. Until the host heard, a few round trips later or when its link was back,
each still saw what the other stored. Those pages were not saved.

**Cause.** Two users' mappings are one memory, and a load or a store runs no code of ours. Only the host can part them, and the command waited for no host.

**Wrong guess.** We filed this as a bug that cannot be fixed, since a host that is switched off would then keep anybody from being revoked. That confuses the command's effect with its status.
The servers can bar the user at once, and the command can still say that it is not finished.

**Fix.** Each shared host keeps a *roll* in the root volume: the uids that it acts for, and for each the last revocation for which it has ended that user's holders.
A user's first call on the host waits until the roll has them. The answer to a roll names those of its users who are barred, and both go through one sequencer. So either the host learns of a revocation before
the user can open anything, or the command finds the roll. It waits for `--patience`, and then names the hosts that are silent and exits with 1.

| Option | Why not |
|---|---|
| Ask the servers who is connected | A host whose link is cut has no connection, and is the one that matters |
| Wait for every host in the register | The register is one copy's, and one idle spare machine would fail every revocation |
| Note the host when its user says `Hello` | A host of an earlier release could never confirm, and a daemon that restarts could not take its old users off |
| A flag in place of the revocation's generation | A user who is added and revoked again would be confirmed by the old flag |

**Cost.** One write in the root volume for each new user of a host, while their client connects. One question every 5 s from a host that has users, and two a second while one of them is barred.

**What remains.** No host that is out of reach can part two mappings: the command then says so. A host or a root volume of an earlier release keeps no roll, and is not waited for.
Mappings of a mount whose daemon has ended still have their old pages in common. Those pages are no longer the share's: nothing is read into them or saved from them.

**Test.** `tests/system/shared_host/test_shared_host_revocation.py`.
