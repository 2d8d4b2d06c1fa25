// Lists a struct's members, in the order in which wire/protocol/codec.h encodes them.
#pragma once

#define AHEAD_FIELDS(...)                          \
  void fields(auto& visit) { visit(__VA_ARGS__); } \
  void fields(auto& visit) const { visit(__VA_ARGS__); }
