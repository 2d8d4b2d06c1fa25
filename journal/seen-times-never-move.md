# A time that anybody has seen never moves

**The problem.** An editor writes a draft and renames it over the source. If the rename is saved late, a colleague may have built from the old source meanwhile, and the draft must be newer than
their object or `make` never builds it. So a late rename moved the draft's time, though its write had been saved in an earlier batch. But `rename` changes no time of modification, and five bugs in a row
([1](bugs/a-late-rename-hid-an-edit.md), [2](bugs/a-checked-draft-stayed-old.md), [3](bugs/a-late-rename-passed-an-edit-in-another-volume.md),
[4](bugs/a-rename-touched-an-object-that-was-saved.md), [5](bugs/a-rename-moved-times-that-colleagues-had-seen.md)) were somebody seeing it move, or its not moving. Each fix chose between the two halves of P32 for one more case.

Bugs: carry2

## Which half gives way

A draft that stays old is what a client that waited for every call would leave, if its link stalled between the write and the rename. So that breaks no promise but P32's own.
A time that moves after somebody has seen it matches no such run, and breaks promise 1. So P32 is narrowed, and the rule is the title.

| Option | Outcome |
|---|---|
| Delete the carriers | Tried: ten cases of the tests then hide an edit |
| Carry only within one batch | Tried: even `echo >draft; mv draft file` fails |
| Restamp a delayed write whose time is looked at, so that the looker is rolled back | On paper. `make` looks at everything, so it would roll back every delayed build |
| Check the look after the move, in the same batch | On paper. A batch that fails changes nothing, and on the second try the rename is no longer late |
| Move all or none, and only what nobody has seen | Chosen |

## What was built

- The sequencer looks at a rename's whole row of carriers first. If another stream has read any of those files, none moves.
- A carried file gets the time at which its write was saved, and not the present. At that moment the guesses behind the write were checked, so a waited run could have made the write then, and an edit of its source that came later stays newer.
- The sequencer no longer touches a renamed file by itself. That served the mount, which has long saved a file's writes before its rename, and jobs that had seen the draft's time, which is the bug.
- A file in another volume stops the carrying, since its sequencer cannot take part in "all or none".

## Whose `stat` sees a time

No call says which members of the result a program reads. The old rule took any program that started after the write, and then renamed the file, for `mv`. That is wrong for a Python script that prints the time before and after.
We considered counting no look by a program that ends without output, to cover `cmp`, but `test a -nt b` tells a time by its status alone. So the rule is a list of three names, `mv`, `ln` and `cmp`, whose use of `stat` we know.
`mv -u` does compare times, but only a draft that was newer is renamed, and it stays newer. `chmod` and `grep` were added later, for the same reason. Every other program's look counts.
Of 18 ways to replace a source behind a cut link, 989d9ddd left a stale object in none, and the list of three in seven. The two further names end three of those, among them `chmod +x draft; mv draft file`, which makefiles use.
The rest are `test -s`, `diff`, 300 later files, and one later file in `$TMPDIR`.

**The price.** `test -s draft && mv draft file`, or a `cat` of a file that was written after the draft, leaves the draft as old as a waited run would. So do more than 256 later files. Three cases of
`test_a_draft_that_is_checked_and_renamed_late_is_newer_than_what_was_built_meanwhile` asserted the opposite, and gave way to `test_a_draft_whose_time_was_seen_keeps_it_at_a_late_rename`.

**`chmod` in the rename's batch.** Under load about one `chmod +x draft; mv draft file` in ten still left a stale object. When the two shared a batch, the `chmod` counted as late with the rename, which made `mv`'s guess about the draft wrong,
and `mv`'s second try was no longer late. We took it for a slow test until `--explain` showed the rollback. A change that leaves the time of modification alone now keeps its own time.

**Not done.** A write by a sibling that has read the draft, and of which the renamer has not heard, is not carried along, so it can end up older than the draft.
