# A name lost its extended attributes by becoming a hard link

Found by: a record of what clients sent and got back

**How it showed.** Two names were one file in the source, and two in the copy, each with an attribute of its own. `ahead import --overwrite` linked them, ended with 0, and the second's attribute was gone. Only `--mirror` may delete one.

**Cause.** [The earlier fix](an-overwritten-copy-lost-its-own-extended-attributes.md) left out links, since attributes belong to the inode.

**Fix.** Such a name is reported and kept. It is linked if the other copy has the same attribute, as when the two were links already.

**Rejected on paper.** Giving the shared inode the attributes of all its names. Two values may conflict, and the first name would gain a mark that was never meant for it.

**Test.** `test_a_name_does_not_lose_its_own_attributes_by_becoming_a_hard_link`.
