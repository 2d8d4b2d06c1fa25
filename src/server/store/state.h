#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/store/schema.h"

namespace ahead::server {

// Committed rows, for reading. A row that cannot be read looks absent, and the state is unsound
// from then on: whoever has read must ask sound() before anything that follows from it leaves.
class State {
 public:
  // Returns whether to go on.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~State() = default;

  virtual std::optional<std::string> read(std::string_view key) const = 0;
  // Faster than one at a time. Either all the keys are chunks', or none is.
  virtual std::vector<std::optional<std::string>> read_many(
      std::span<const std::string> keys) const;
  // In order, the keys that start with `prefix` and are no less than `from`. A chunk or patch
  // whose bytes are damaged comes with none, and the scan goes on: the visitor can have it mended.
  // A chunk that is in a pack comes as its place: see packs.h.
  virtual void scan(std::string_view prefix, std::string_view from, const Visitor& visit) const = 0;

  virtual bool sound() const = 0;
  virtual void report_damage(const Error& error) const = 0;

  template <class Row>
  std::optional<Row> parse(std::string_view value) const {
    auto row = decode<Row>(value);
    if (!row) report_damage({EIO, "a row of the store is malformed"});
    return row;
  }
  template <class Row>
  std::optional<Row> get(const Key<Row>& key) const {
    const auto value = read(key);
    return value ? parse<Row>(*value) : std::nullopt;
  }
  // The root of the volume that these rows make up.
  Ino root() const { return root_of(get(share_key()).value_or(ShareRow{}).volume); }
  // For a chunk that this state refers to, so that its absence is damage: EIO.
  Result<std::string> chunk(const Hash& hash) const;
};

}  // namespace ahead::server
