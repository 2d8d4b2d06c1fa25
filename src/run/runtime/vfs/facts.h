// What the job knows of the share: the overlay, and under it the client's cache. Whatever is
// answered from them is journaled as a guess.
#pragma once

#include "run/runtime/kernel/waiting.h"

namespace ahead::run {

// For walking a path, where the guess about the next name covers the right to search.
long read_unguessed(Ino ino, Inode& inode);
// Without the job's lock, for a folder on the way: only its mode and owner are as the job has them.
bool read_folder_unguessed(Ino ino, Inode& inode);
long read_and_guess(Ino ino, Aspect aspect, Inode& inode);
// `path` starts with the name; the rest tells the daemon what else to fetch. The name may be "..".
long look_up_and_guess(Ino folder, std::string_view name, std::string_view path, Ino& found);
// Unlike a look-up of "..", this needs no right to search the folder.
long guess_parent(Ino folder, Ino& parent);
// Whether that can go by the name, which unlike the folder's attributes hardly ever changes.
bool can_guess_dot_dot(const Inode& folder);

// Without the job's lock, if it can. `after` is from before the overlay was found not to have the
// fact.
bool guess_quickly(const Guess& guess, Key key, Position after);

// The first three again, for callers that hold the job's lock.
long read_unguessed_locked(Ino ino, Inode& inode) REQUIRES_JOB_LOCK;
long read_and_guess_locked(Ino ino, Aspect aspect, Inode& inode) REQUIRES_JOB_LOCK;
long look_up_and_guess_locked(Ino folder, std::string_view name, std::string_view path,
                              Ino& found) REQUIRES_JOB_LOCK;
long guess_locked(const Guess& guess, const WriterStamp* overlay_stamp) REQUIRES_JOB_LOCK;

// True if the fact is contended, or the process is backing off.
bool must_ask(Key key);
// For a fact that keeps changing: waits, and then asks the server, so that it need not be guessed.
long fetch_fresh(Miss miss, std::string_view path = {});

}  // namespace ahead::run
