// Committed state, as a server tells it to a client. Replies, verdicts and the change stream all
// carry Facts, so a cache takes them in one way. Facts can overtake each other: the one with the
// higher version is the newer.
#pragma once

#include <string>
#include <vector>

#include "fs/content/chunk.h"
#include "wire/protocol/access_lists.h"
#include "wire/protocol/codec.h"

namespace ahead::inline wire {

// Stands for Inode::content where the user may not read the file. No chunk has this hash.
inline constexpr Hash kHiddenContent = [] {
  Hash hash;
  hash.bytes.fill(0xff);
  return hash;
}();

struct Name {
  std::string name;
  Ino ino{};         // Ino::none: absent
  uint8_t type = 0;  // as d_type

  AHEAD_FIELDS(name, ino, type)
};

// Names in one folder, true when its content_version was `version`.
struct Names {
  enum class Kind : uint8_t {
    some,     // says nothing about the other names
    changes,  // every name that differs from what it was at version `previous`
    listing,  // a page of all its names, in byte order. The pages of a listing share a version,
              // and follow each other within the replies to one request.
  };

  Ino folder{};
  Kind kind{};
  Version version = 0;
  Version previous = 0;
  bool first_page = false;
  bool last_page = false;
  std::vector<Name> names;

  AHEAD_FIELDS(folder, kind, version, previous, first_page, last_page, names)
};

struct Facts {
  std::vector<Chunk> chunks;
  std::vector<Inode> inodes;
  std::vector<Names> names;
  std::vector<Ino> gone;       // no longer there, or out of this user's reach: forget them
  std::vector<ListsOf> lists;  // of those inodes that have any; a verdict may leave some out

  AHEAD_ADDED_FIELDS(lists)
};

void fields_of(MaybeConst<Facts> auto& facts, auto& visit) {
  visit(facts.chunks, facts.inodes, facts.names, facts.gone);
  visit_signatures(facts.inodes, visit);
}

// Shows that a server has told this client of the inode: see server/store/handles.h.
struct SignedHandle {
  Ino ino{};
  Version version = 0;
  uint32_t signature = 0;

  AHEAD_FIELDS(ino, version, signature)
};

}  // namespace ahead::inline wire
