// Whether the kernel is sure to ask again, in the same system call, after a look-up. If it is, the
// answer can come from the cache, and be confirmed with that later request.
#pragma once

#include <span>
#include <string_view>

#include "client/fuse/caller/system_call.h"
#include "fs/inode.h"

namespace ahead::client::mount {

struct Lookup {
  std::string_view name;
  Inode found;              // its `ino` is Ino::none if the name is absent
  Inode previous;           // what the look-up before it found
  bool met_before = false;  // a name that is spelt the same is among the open guesses
  // The folder that holds the name, and as many of those above it as are known.
  std::span<const Ino> lineage;
  // That name is this very one, and was looked up last. The kernel asks twice if it has changed.
  bool may_be_repeat = false;
};

// FUSE does not say where in the paths a name stands, so this must hold for each place it could.
bool call_goes_on(std::span<const CallPath> paths, const Lookup& lookup);

// The kernel never walks again for an ESTALE from the look-up of a name that is to be created. So
// guesses may stay open only if call_goes_on() will recognise that look-up. Once
// some name has been confirmed, `met_before` no longer tells a source from a target.
bool may_leave_guesses_open(std::span<const CallPath> paths, bool some_confirmed);

// The names that follow `name`, as "b/c", up to any "..".
std::string names_after(std::span<const CallPath> paths, std::string_view name);

// How far above the folder that it starts in a path may look up a name or end, by way of these
// symlinks. In rising order, and never empty.
std::vector<size_t> heights_of(std::string_view path, std::span<const CallPath> symlinks);

// Whether its first name is "." or "..".
bool starts_with_dots(std::string_view path);
// Whether it has no name but ".".
bool stays_in_place(std::string_view path);
// Whether the kernel is sure to search what `name` leads to, and somewhere does so without asking,
// for "." or "..".
bool is_searched_for_dots(std::span<const CallPath> paths, std::string_view name);

// What a symlink called `name` passes on to the last name of its target.
Goal goal_behind_symlink(std::span<const CallPath> paths, std::string_view name);

}  // namespace ahead::client::mount
