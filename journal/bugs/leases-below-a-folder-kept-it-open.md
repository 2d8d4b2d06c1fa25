# A reader's leases below a folder kept its owner from closing it

Bug: s4
Found by: the review that listed the bugs

**How it showed.** Eve leased the subfolders of Ann's project in turn and answered no recall. Ann's `chmod 700` waited
for as long as that went on.

**Cause.** Only the folders whose leases had been recalled were kept from being leased again. Each time the batch was
tried, another had been.

**Fix.** While a batch waits to close or move a folder, nothing below it is leased, for a second and for longer if it
has to wait again.

**Cost.** After such a wait, readers below that folder go without new leases for a second.

**Test.** `LeasesBelowAFolderCannotKeepItsOwnerFromClosingIt` in `tests/hostile`, and
`NothingBelowAFolderIsLeasedWhileABatchWaitsToCloseOrMoveIt`.
