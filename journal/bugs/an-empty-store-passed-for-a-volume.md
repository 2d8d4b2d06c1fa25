# An empty store passed for a volume

Bug: a19, a7
Found by: the review that listed the bugs

**How it showed.** `group drain` moved the empty store of a server whose disk was not mounted, and the server deleted the
true copy once that was back. A volume whose group had lost every disk could not be restored, made again or removed.

**Cause.** Nothing told a volume without a root from one that was served, and only `volume create` gave a root, to a volume
that the table lacked.

**Fix.** Such a volume is lost. Status, `/health` and an alert say so. Its servers neither lend nor freeze it, and the
commands refuse to move it. `restore --volume` gives it a root again, and volumes that survived inside it their names.
`volume create --empty` is for one that is in no backup.

**Cost.** New members in a volume's status and in `AnchorVolume`.

**Test.** `test_lost_volumes.py`.
