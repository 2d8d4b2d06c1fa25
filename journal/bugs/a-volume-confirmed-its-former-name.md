# A volume that had gone back confirmed its former name

Bug: tools15
Found by: a tester of the operator's tools

**How it showed.** `/chip` was renamed to `/cpu`, a plain folder took the old name, and the volume's single server started on an older disk. A job that had been away wrote `chip/f`, and overwrote `cpu/f`.

**Cause.** A volume confirms the way to itself from copies, which had gone back with it. A server in doubt compared the copies of the folders, but not those of the names.

**Fix.** Before it admits users, such a server has each volume that is behind the table erase the names that differ from its path, or are being changed. A deleted one erases all. Guesses about those go to the volume above.
No name is put in from the table, since the volume above may have gone back too.
What remains, by reading: a volume that goes back past its own deletion has its files again, with no name, and a program that was still inside it is no longer shut out.

**Cost.** Jobs in that volume need the volume above, until it is renamed to its own name.

**Test.** `test_a_volume_that_has_gone_back_does_not_confirm_its_former_name`.
