#include "sim/job/history.h"

#include <algorithm>

namespace ahead::sim {

std::string describe(const Call& call) {
  constexpr const char* kKinds[] = {
      "open",        "dup",     "close",  "read",        "write",     "seek",
      "truncate",    "size",    "lock",   "look_up",     "list",      "unlink",
      "rename",      "pipe",    "fork",   "wait",        "exit",      "print",
      "mkdir",       "rmdir",   "signal", "take_signal", "send",      "walk",
      "folder_time", "replace", "append", "take_lock",   "drop_lock", "stamp_folder"};
  std::string bytes = call.bytes;
  std::ranges::replace_if(
      bytes, [](char c) { return c < ' '; }, '_');
  return concat(kKinds[int(call.kind)], "(", call.fd < 0 ? "" : concat(call.fd, " "), call.name,
                " ", call.to_name, " ", call.argument, " \"", bytes, "\") = ", call.result, "  [",
                call.start, ", ", call.end, "] @", call.likely_place);
}

std::map<Life, std::vector<Call>> History::survivors() const {
  std::map<Life, std::vector<Call>> lives;
  for (std::vector<Life> left{0}; !left.empty();) {
    const Life life = left.back();
    left.pop_back();
    expect(last_calls.contains(life), "a child was born and never ran");
    std::vector<Call>& own = lives[life];
    for (int at = last_calls.at(life); at >= 0; at = calls[at].previous) {
      own.push_back(calls[at]);
      if (calls[at].kind == Call::Kind::fork) left.push_back(calls[at].argument);
    }
    std::ranges::reverse(own);
  }
  return lives;
}

}  // namespace ahead::sim
