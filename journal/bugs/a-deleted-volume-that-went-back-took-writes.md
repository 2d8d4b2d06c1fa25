# A deleted volume that went back took writes

Found by: a reading of the code

**How it showed.** A volume's disk went back past its deletion. A program that was still inside wrote there, where no name, backup or `fsck` leads.

**Cause.** The seal and the removals are in the volume's own log, and were lost with it.

**Fix.** Before such a volume admits users, its server asks the volume above whether it has a name. If not, the share's row says so, and users'
changes give `EROFS`. The question is repeated each second while a deleted volume has files.

**Cost.** A member of the share's row and an order, in version 12. A volume that is being emptied refuses writes too.

**Test.** `test_a_volume_that_has_gone_back_past_its_deletion_takes_writes_only_with_a_name` in `tests/system/volumes/test_volume_identities.py`.

**Wrong guesses.** That the table could decide, or that the root could be sealed again. The volume above may go back too, then or later, and the
volume then has its name and must work.
