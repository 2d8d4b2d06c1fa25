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

"Unmounted" is guessed in two ways: over half of a volume's entries would go, or a folder is empty in the source and has 100 entries in the copy. A smaller submount that is missing is
not noticed; the next run with it copies it back. `--max-delete N` replaces both guesses by a number, so a nightly command keeps a limit, as it would not with a `--force`.

There was an older fault of the kind: `--overwrite` removed the old copy once the source had been *opened*, so an error in reading lost both. It now hashes the whole source first, which reads a changed file once more.

Patterns follow rsync, since administrators will paste them. `**` and a whole path would match nothing, or too little, and so unprotect what they name: both are refused.

A dry run is the real pass against `UntouchedTree`, which drops every change. There is no second planner that could disagree with the first.

## Read-only

The kernel's own `ro` gives exact errors, and the runtime already went by that flag for bind mounts. What was missing was a job that could start with no writable mount, and the daemon's refusal
of a changing batch, since `ahead import` and any program on a shared host can speak to its socket. The daemon tells watchers of colleagues' changes by miming them on the mount, which `ro` forbids, so they hear nothing there.
