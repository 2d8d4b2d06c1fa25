# One stamp for a directory's guesses

**The problem.** A full build sends half a million guesses, and the sequencer's one thread looks up a row for each. `src/wire/protocol/folder_stamps.h` describes the stamp that is to replace those look-ups.
