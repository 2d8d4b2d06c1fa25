// How a struct tells wire/protocol/codec.h about its members. See docs/internals/formats.md.
#pragma once

// The members that the struct had when it was first released, in order. Once a release has sent or
// stored the struct, this list is frozen.
#define AHEAD_FIELDS(...)                          \
  void fields(auto& visit) { visit(__VA_ARGS__); } \
  void fields(auto& visit) const { visit(__VA_ARGS__); }

// The members that later releases added. A member's place in this list is its tag, so the list may
// only grow at its end. An older program skips them, and an older writer leaves them zero or empty.
#define AHEAD_ADDED_FIELDS(...)                          \
  static constexpr bool kHasAddedFields = true;          \
  void added_fields(auto& visit) { visit(__VA_ARGS__); } \
  void added_fields(auto& visit) const { visit(__VA_ARGS__); }
