// A role's TOML file. Read every key, then ask finish() for the first mistake:
//
//   auto file = ConfigFile::open(path);
//   AHEAD_TRY(file);
//   file->require("data", config.data);
//   file->read("cluster.peers", config.peers);  // leaves the default if the key is absent
//   file->read_size("cache_size", config.cache_bytes);
//   AHEAD_TRY(file->finish());                  // "server.toml:7: unknown key 'cashe_size'"
#pragma once

#include <chrono>
#include <concepts>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace ahead::inline base {

// Replaces a leading "~" with $HOME.
std::string with_home(const std::string& path);

class ConfigFile {
 public:
  static Result<ConfigFile> open(const std::string& given);

  bool has(const std::string& key) const;

  void read(const std::string& key, std::string& value);
  void read(const std::string& key, bool& value);
  void read(const std::string& key, std::vector<std::string>& values);
  template <std::integral T>
  void read(const std::string& key, T& value) {
    if (auto number = count(key, std::numeric_limits<T>::max())) value = static_cast<T>(*number);
  }
  template <class Rep, class Period>
  void read(const std::string& key, std::chrono::duration<Rep, Period>& value) {  // "60ms"
    if (auto time = duration(key)) value = duration_cast<std::chrono::duration<Rep, Period>>(*time);
  }
  void read_size(const std::string& key, uint64_t& bytes);  // "32MiB"
  // A relative path starts at the file's own folder, and "~/" at the user's home.
  void read_path(const std::string& key, std::string& path);

  void require(const std::string& key, auto& value) {
    if (expect(key)) read(key, value);
  }
  void require_path(const std::string& key, std::string& path) {
    if (expect(key)) read_path(key, path);
  }

  // Records that the key's value is wrong, as in reject("id", "must not be 0").
  void reject(const std::string& key, const std::string& why);

  // The first key that nothing read, or else the first wrong or missing one.
  Status finish() const;

 private:
  struct State;

  bool expect(const std::string& key);
  std::optional<uint64_t> count(const std::string& key, uint64_t most);
  std::optional<std::chrono::nanoseconds> duration(const std::string& key);

  std::shared_ptr<State> state_;
};

}  // namespace ahead::inline base
