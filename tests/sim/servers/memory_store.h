#pragma once

#include <map>

#include "server/store/entry.h"
#include "server/store/history.h"
#include "server/store/patch.h"
#include "server/store/state.h"
#include "sim/world.h"

namespace ahead::sim {
using namespace server;

// Stands in for RocksDB. A copy of it is what a flush leaves on disk.
class MemoryStore final : public State {
 public:
  void apply(std::string_view encoded) {
    const auto entry = Entry::parse(encoded);
    expect(bool(entry), "an entry is malformed");
    for (const auto& [key, value] : entry->rows) {
      if (table_of(key) == Table::patches) {
        const PatchRow patch = decode<PatchRow>(*value).value();
        std::string bytes = patch.base.empty() ? "" : *chunk(patch.base);
        expect(lay_over(patch, bytes) && hash_chunk(bytes) == hash_of(key), "a patch is wrong");
        rows_[chunk_key(hash_of(key))] = std::move(bytes);
      } else if (value) {
        rows_[std::string(key)] = *value;
      } else {
        rows_.erase(std::string(key));
      }
    }
    applied_++;
  }
  Position applied() const { return applied_; }
  bool operator==(const MemoryStore& other) const { return rows_ == other.rows_; }

  size_t rows_in(Table table) const {
    size_t rows = 0;
    scan(prefix_of(table), {}, [&](auto, auto) { return ++rows; });
    return rows;
  }

  std::optional<std::string> read(std::string_view key) const override {
    if (is_frozen_key(key)) return read_frozen(*this, key);
    const auto found = rows_.find(key);
    return found == rows_.end() ? std::nullopt : std::optional(found->second);
  }
  void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const override {
    if (is_frozen_key(prefix)) return scan_frozen(*this, prefix, from, visit);
    auto row = rows_.lower_bound(std::max(prefix, from));
    while (row != rows_.end() && row->first.starts_with(prefix) && visit(row->first, row->second)) {
      ++row;
    }
  }
  bool sound() const override { return true; }
  void report_damage(const Error& error) const override { fail_with(error.message); }

 private:
  std::map<std::string, std::string, std::less<>> rows_;
  Position applied_ = 0;
};

}  // namespace ahead::sim
