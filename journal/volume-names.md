# Renaming and deleting volumes

A mistyped volume stayed for ever, and so did a finished project's, with the folders above it pinned.

## Renaming

The name is a row of the volume above. But each volume below confirms guesses about its own path from copies, so that jobs do without group 1. Changing the name first would let a job write
through the old one after a colleague had seen it gone; changing the copies first would confirm a name that does not exist yet. So there is a time with *no* copy, in which such a
guess is checked across volumes like any other. That needed no new protocol, only an order to set or erase a copy, numbered so that a late one does nothing.

A volume stays in its folder. Moving it would change `..` in one volume and the name in two others, and replace all its ghosts, with no moment at which all agree.

## Deleting

| Option | Cost | What a client that still knows it sees |
|---|---|---|
| Stop it, and remove its store | None | A volume that is down. A job waits for that for ever, as does a batch of another volume with one guess in it, and released clients cannot be taught otherwise |
| Give it an empty generation, as for a lost one | An idle volume | Servers that have gone back in time, which is meant for disasters |
| **Take its name, close its root and remove its files** | An idle volume, and a round trip for each folder | An `rm -r`, with leases recalled and guesses checked as usual |

These were weighed by reading, and only the last was built. An idle volume is some 70 threads on each server of its group, and there can be 255. It now [falls asleep](many-volumes.md).

Three things elsewhere assumed that paths never change:

- A later group took a new path for a sign that group 1 had gone back in time, and marked the volume as disputed. It now goes by `namings`.
- `ahead backup` would have refused last week's file name for ever. After a renaming it now replaces the file, and after a deletion keeps it beside the new one.
- A snapshot from before the deletion counts the volume's name, which the check of a backup's listings could no longer explain. So the table remembers the folder.

## A second reading

- **A stalled command changed the name after another had given the renaming up.** The orders for the copies were numbered, but the change itself was not. With two copies of the cluster's folder, the table and the copies then
  said `a`, and the folder `b`. The volume that holds the name is now told a number first, and refuses a change with a lower one. A guess about the folder's version would have needed nothing of the servers,
  but might never hold in a busy folder. The price is that `namings` also rises for that volume, so after group 1 has gone back in time it passes for one that may have been renamed.
- **A file that root saved while an empty volume was being deleted was deleted unasked**, as the first file of a nightly import might be. The root was closed by the mode 0, which does not bind root. Looking again after the name has gone
  would miss a program that is inside, so the root is now sealed by a mode that the rules for new names know.
- By reading only: two commands that began together wrote the same table, which the servers take for a repeat, and so got the same numbers. The numbers now rise by a random amount.
- **A restored share gave a deleted volume's number out again**, if no later volume was in the backup. A backup now notes that number, and a restore leaves it vacant.
- A finished `volume delete --destroy` that is run again deletes whichever volume has that path by then. So does `rm -r` on a local disk, also when it was killed just after its last change. An unfinished one spares a successor, which `rm` would not. This stays.
