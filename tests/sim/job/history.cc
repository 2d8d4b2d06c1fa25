#include "sim/job/history.h"

#include <algorithm>

#include "sim/job/workload.h"

namespace ahead::sim {

std::string describe(const Call& call) {
  constexpr const char* kKinds[] = {
      "open",           "dup",         "close",  "read",      "write",
      "seek",           "truncate",    "size",   "lock",      "look_up",
      "list",           "unlink",      "rename", "pipe",      "fork",
      "wait",           "exit",        "print",  "mkdir",     "rmdir",
      "signal",         "take_signal", "send",   "walk",      "folder_time",
      "look_at_beacon", "replace",     "append", "take_lock", "drop_lock",
      "stamp_folder"};
  std::string bytes = call.bytes;
  std::ranges::replace_if(
      bytes, [](char c) { return c < ' '; }, '_');
  return concat(kKinds[int(call.kind)], "(", call.fd < 0 ? "" : concat(call.fd, " "), call.name,
                " ", call.to_name, " ", call.argument, " \"", bytes, "\") = ", call.result, "  [",
                call.start, ", ", call.end, "] @", call.likely_place);
}

std::map<Life, std::vector<Call>> History::survivors() const {
  std::map<Life, std::vector<Call>> lives;
  for (std::vector<std::pair<Life, Time>> left{{0, 0}}; !left.empty();) {
    auto [life, shown] = left.back();
    left.pop_back();
    expect(last_calls.contains(life), "a child was born and never ran");
    std::vector<Call>& own = lives[life];
    for (int at = last_calls.at(life); at >= 0; at = calls[at].previous) own.push_back(calls[at]);
    std::ranges::reverse(own);
    for (Call& call : own) {
      call.not_before = shown;
      if (call.kind == Call::Kind::fork) left.emplace_back(call.argument, shown);
      if (call.kind == Call::Kind::print && !workload().relayed_output &&
          shown_at.contains(call.bytes))
        shown = shown_at.at(call.bytes);
    }
  }
  return lives;
}

}  // namespace ahead::sim
