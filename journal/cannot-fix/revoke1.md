# A revoked user sees others' stores until their shared host hears

Bug: revoke1

**What is wrong.** Alice and Eve map one file on a shared host, and Eve is revoked. Until the host hears of that, a few round trips later or when its link is back, Eve's mapping shows what Alice stores to hers.
Before Linux 6.6 it also shows what Alice writes to a cached page. Nothing of Eve's is saved meanwhile, and nothing new from the servers reaches her.

**Expected failure.** `test_a_revoked_user_sees_no_store_of_anothers_while_the_host_has_yet_to_hear` in `tests/system/test_shared_host_revocation.py`.

**The way round.** End the user's processes on the shared hosts, and then revoke.

**Proof.** Two users' mappings must be one memory (host5), so both map one page. A store and a load then run no code of ours. So only something done on the host beforehand can keep Eve from Alice's store.
Cut the host's link, or pause its daemon, and revoke Eve.

- If the command returns, the host has seen the same as in a run with no revocation. In that run Eve must see the store.
- If it waits for every host, one host that is switched off keeps anybody from being revoked.
- A lease would bound that wait, if the daemon took the pages away as it ran out. A paused daemon takes nothing away, and the kernel has no timer for a mapping.

So no design is exact. A lease would shorten the window for a daemon that runs, and would stop every user of a common mapping in each outage.
