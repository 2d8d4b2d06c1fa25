# Renewing certificates without the authority

**The problem.** In an operator's trial all 2,400 certificates had been issued on one day, and so expired on one morning. Only `ahead doctor` warned, and only the user. Each renewal meant handing over a private key again.

The authority's keys are offline, in the cluster's directory. That is why removing a stolen server ends the theft, and we did not want to lose it.

| Option | Outcome |
|---|---|
| Give the servers the users' authority | Not built. A thief of one server could issue root's certificate, for good |
| An intermediate authority for renewals | Not possible: every existing authority has a path length of 0. It has the same fault, too |
| Keep later end dates in the log | Not built. They would have to reach every group, the standby and each backup, as revocations do, and the client could not check its own credentials |
| A token under the share's secret | Not built. A restore makes a new secret, so everybody would be locked out on the day after a disaster |
| **A server signs a second certificate, which names the first's serial number and a later end** | Chosen. It needs no state and moves no key. The serial number stays, so no revocation changes. A thief can prolong a certificate, but only one whose key they have and that nobody has revoked |

**A removed server's renewals stay good.** We first meant to refuse them. But after two years everybody depends on a renewal, so each replaced server would lock out a third of those who were on holiday.

**Which are renewed.** The certificates in use have no mark that could say so, and `--days 30` for a visitor must keep its meaning. So the lifetime decides: the default of 730 days, or more.

**The alert gives serial numbers, and not names,** because anybody can read the metrics.

A handshake with a renewal checks two more signatures, or four once the first certificate has expired. That cost was not measured.

## Office keys at a revocation: not built

Each revocation changes every office key, so every office fetches its workspaces again. To change only the keys that the leaver could have had, the servers must know which those are.

| Option | Why not |
|---|---|
| Go by the leaver's groups at the revocation | A leaver is usually taken out of the directory first, and may have left groups years before. Today a revocation covers those too |
| Record each user's groups in the root volume | Any server of any volume gives out keys, and a hostile client need never speak to the root volume |
| Record them in each volume, and give a key only for recorded groups | Exact, but equal groups give equal keys in all volumes. So the volume would have to enter the key, and workspaces in different volumes would no longer share anything |
