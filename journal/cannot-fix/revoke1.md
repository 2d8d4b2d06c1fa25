# A revoked user shares a mapping with others until their shared host hears

Bug: revoke1

**What is wrong.** Alice and Eve have one file open on a shared host, Eve maps it, and Eve is revoked. Until the host hears of that, a few round trips later or when its link is back, Eve's mapping shows what Alice stores to hers.
Before Linux 6.6 it also shows what Alice writes to a cached page. The other way round, Alice's mapping and her `read` show what Eve stores, and Alice's program may act on that or copy it.
Those pages are not saved, and nothing new from the servers reaches Eve.

**Expected failures.** The two tests that end in `while_the_host_has_yet_to_hear`, in `tests/system/shared_host/test_shared_host_revocation.py`.

**The way round.** End the user's processes on the shared hosts, and then revoke.

**What is proved.** Two users' mappings must be one memory (host5), so both map one page. A store and a load then run no code of ours. So only something done on the host beforehand can keep the two apart.
Cut the host's link, or pause its daemon, and revoke Eve. The host has seen the same as in a run with no revocation, and in that run each must see the other's store.
A lease does not help: a paused daemon takes nothing away, and the kernel has no timer for a mapping. So nothing can part them on a host that is out of reach.

**What is not.** P92 speaks only of a command that returns 0, and that could be kept. We first argued that waiting for hosts would let one that is switched off keep anybody from being revoked. That confuses the command's effect with its status.
It could bar the user on the servers at once, as now, and then wait a few seconds for each host that has acted for her to say that it has ended her holders. If one stays silent, it would name that host and exit with 1, as it does for a group that cannot bar uids.
With working links, no window would be left.

The price is a stored list of the hosts that have acted for each uid, a message for their answer, and status 1 while such a host is switched off. It is not built.
