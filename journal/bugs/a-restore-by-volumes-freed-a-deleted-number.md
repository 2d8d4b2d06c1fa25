# A restore by volumes freed a deleted volume's number

Bug: known5
Found by: a tester of what the journal had left open

**How it showed.** After `restore --volume` of each volume, a new one took a deleted one's number, and a host that was confined to that number read
it.

**Cause.** Only a whole restore retired numbers.

**Fix.** A restore of one volume reserves every number that its backup knows, those of volumes that are not restored yet too. The first try added
vacancies, as a whole restore does. But the table grows whenever a volume fills one, so a share of 130 volumes would have run out of its 256 numbers.

**Cost.** A field in the table of volumes, from version 12 on.

**Test.** `test_a_restored_share_gives_no_deleted_volumes_number_to_a_new_one`.
