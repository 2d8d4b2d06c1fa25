# setxattr never returned while a colleague kept changing the mode

Bug: record7
Found by: a tester of recorded histories

**How it showed.** On the mount and in jobs, `setxattr` and `setfacl` went on for as long as the colleague did.

**Cause.** Both sent their change behind a guess of the access version, and started again without end.

**Fix.** After one wrong guess the mount sends the single change, or the list, with no guess. A job does so once the fact is contended.

**Test.** `test_an_attribute_or_a_list_is_set_while_colleagues_keep_setting_the_mode`.
