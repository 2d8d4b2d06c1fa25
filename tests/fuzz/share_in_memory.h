// A store and a log for a fuzzer's sequencer.
#pragma once

#include <map>

#include "server/store/entry.h"
#include "server/store/history.h"
#include "server/store/patch.h"

namespace ahead::server {

using Rows = std::map<std::string, std::string, std::less<>>;

struct Snapshot : State {
  std::optional<std::string> read(std::string_view key) const override {
    if (is_frozen_key(key)) return read_frozen(*this, key);
    const auto row = rows.find(key);
    return row == rows.end() ? std::nullopt : std::optional(row->second);
  }
  void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
    if (is_frozen_key(prefix)) return scan_frozen(*this, prefix, from, visit);
    auto row = rows.lower_bound(std::max(prefix, from));
    while (row != rows.end() && row->first.starts_with(prefix) && visit(row->first, row->second)) {
      ++row;
    }
  }
  bool sound() const override { return true; }
  void report_damage(const Error& error) const override {
    check_failed(error.message.c_str(), __FILE__, __LINE__);
  }

  Rows rows;
};

// The log and the store in one: an entry is applied as soon as it is appended.
struct Share final : Snapshot, Log {
  void start(Position, LogListener&) override {}
  void stop() override {}
  void confirm(Epoch, std::function<void()> done) override { done(); }
  void release(Position) override {}
  void catch_up(std::function<void(bool)> done) override { done(true); }
  bool has_room() const override { return true; }
  void append(Epoch, std::string bytes) override {
    for (const auto entry = Entry::parse(bytes); const auto& [key, value] : entry->rows) {
      if (table_of(key) == Table::patches) {
        const PatchRow patch = decode<PatchRow>(*value).value();
        std::string patched = patch.base.empty() ? "" : *chunk(patch.base);
        AHEAD_CHECK(lay_over(patch, patched));
        rows[chunk_key(hash_of(key))] = std::move(patched);
      } else if (value) {
        rows[std::string(key)] = *value;
      } else {
        rows.erase(std::string(key));
      }
    }
    last++;
  }

  Position last = 0;
};

}  // namespace ahead::server
