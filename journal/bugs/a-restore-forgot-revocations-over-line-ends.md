# A restore forgot revocations if the backup's credentials had Windows line ends

Bug: setup3
Found by: a tester of the operator's tools

**How it showed.** A backup is made with a `--backup` folder that has been through Windows, which otherwise works. It is restored with the offline
copy of the cluster's folder, from before a group was added and removed. The restore exits with 0 and no warning, and the removed server's
certificate, which is root on the share, is admitted again. From reading, `restore --volume` drops the backup's revoked users likewise.

**Cause.** Read; the line ends alone decide the outcome. `authority_fingerprint` in `src/tools/control/cluster_folder.cc` hashes the bytes of
`servers-ca.pem`, so `revocations_to_repeat` takes the backup for another authority's. `start_client` in `src/client/fuse/shared_host.cc` also
compares that file's bytes, so it should ignore such renewed credentials.

**Fix.** The certificate is parsed and written out again before it is hashed, which keeps the fingerprints of sound backups. Credentials lose their
carriage returns as they are loaded, for the shared host's comparison. A backup that was made with such credentials before keeps its wrong fingerprint.

**Test.** `test_a_restore_revokes_a_removed_server_whatever_line_ends_the_backups_credentials_had` in `tests/system/security/test_reissued_credentials.py`.
