# A revoked user went on through shared hosts

Bug: known4
Found by: a tester of the known issues

**How it showed.** After `ahead user revoke alice`, she read and overwrote new data through a shared host.

**Cause.** A revocation voided certificates by name or serial number, and a host's proxy bears the host's. The manual said so in one line, and the
command did not.

**Fix.** Revoking a name also bars its uid from every host and gateway. The bar is one more revoked name, `uid:NUMBER`, which no user can have, and
holds while its generation is odd. So the log, the table of volumes, backups and the cluster's folder carry it unchanged. `ahead user add` for that
uid makes it even again, since revoking and adding is how fixed groups are changed. The uid is spared, with a message, if another name has a valid
certificate for it. `ahead user revoke DIR uid:NUMBER` is for somebody who never had a certificate.

**Cost.** No new format. A server of an earlier release stores the bar, and obeys it once it is upgraded. Earlier revocations have to be repeated.

**Test.** `test_a_revoked_user_reads_and_changes_nothing_more`, and the two after it.
