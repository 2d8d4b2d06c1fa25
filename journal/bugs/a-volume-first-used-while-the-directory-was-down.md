# A volume that was first used while the directory was down gave EACCES for good

Bug: tcore8
Found by: the promise check

**How it showed.** A running client turned to another volume just when that one's servers could not look its user up. Every use of that
volume then failed until the daemon was restarted.

**Cause.** A client that is starting gives up if no server knows its user. Each volume has a link of its own, which took itself for such a
client.

**Fix.** Only a client's first link gives up. The others wait, as for any outage.

**Cost.** None.

**Test.** `test_a_volume_that_is_first_used_while_the_directory_is_down_is_waited_for` in `test_ldap_groups.py`.
