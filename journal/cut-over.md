# The cut-over: a mirror, and a read-only mount

An administrator's trial removed and renamed files on a filer after a first import. `import --overwrite` kept the old names, `--verify-only` passed, a visible
`.snapshot` was copied whole, and a time in 2302 became 2262 and was "Verified". `ro` was refused, so nobody could try the copy without being able to spoil it.

## Deleting

Deleting is the one thing that a copy could not do wrong before, so its order was chosen first.

| Option | Why not, or why |
|---|---|
| Delete in each folder as it is visited, as rsync does by default | The total is known only when all is gone. A renamed file loses its old name before the new one is saved |
| Note the surplus while copying, and judge it at the end | A wrong source has by then overwritten files, and an unmounted one has given a project's folder the mode of a bare mount point |
| **Find it in the pass that counts, and delete at the end** | A refusal has changed nothing. It costs one more listing of the destination, and memory for what is to go |

An entry goes only if the counting pass and the copying pass both found it missing from a complete listing, everything else has been saved, and the run has met no problem at all.
The last is stricter than "not in a folder that could not be read", since a file may have been moved *into* such a folder. So a run against a busy filer may delete nothing, and the last run, against a quiet one, does.

"Unmounted" is guessed in two ways: over half of a volume's entries would go, or a folder is empty in the source and has 100 entries in the copy. The second reading, below, added a third.
`--max-delete N` replaces the guesses by a number, so a nightly command keeps a limit, as it would not with a `--force`.

There was an older fault of the kind: `--overwrite` removed the old copy once the source had been *opened*, so an error in reading lost both. It now hashes the whole source first, which reads a changed file once more.

Patterns follow rsync, since administrators will paste them. `**` and a whole path would match nothing, or too little, and so unprotect what they name: both are refused.

A dry run is the real pass against `UntouchedTree`, which drops every change. There is no second planner that could disagree with the first.

## A second reading

Somebody who wrote none of it read the mirror for what it assumes. Each of these has a test that failed.

| It assumed | What happened | Now |
|---|---|---|
| A folder stays where it was counted | A colleague moved one out of the copy during the run. The share removes by inode, so its files were deleted in their new place | Each folder is found again by its path just before the deleting. One that is moved during that is still emptied, as by `rm -r` |
| A mount point has another device | `export --mirror` emptied a folder of the same disk that was bind-mounted inside the copy | The table of mounts decides too |
| Paths show whether one tree holds the other | Through a second mount of the share, the mirror deleted its own source | A folder with the source's inode number and `ctime` is kept |
| A missing mount is large | One of under 100 entries was deleted | Emptying a folder changes its `ctime`, and mounting on it does not. So an empty source that is older than all its copy's entries is refused |
| A folder's mode is as it was counted | Deleting from a read-only folder gave it back the 555 that the same run had closed to 500 | Finding it again brings its present mode |

Refusing every emptied folder would be simpler, but each cleaned `tmp` would stop a nightly run, and its owner would add a `--max-delete` that turns all the guesses off.
The filer's clock need only be right to within the age of the mount.

## Read-only

The kernel's own `ro` gives exact errors, and the runtime already went by that flag for bind mounts. What was missing was a job that could start with no writable mount, and the daemon's refusal
of a changing batch, since `ahead import` and any program on a shared host can speak to its socket. The daemon tells watchers of colleagues' changes by miming them on the mount, which `ro` forbids, so they hear nothing there.
