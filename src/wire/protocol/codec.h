// Turns structs into bytes and back. Integers are varints, strings and vectors carry their length,
// a variant its index. A struct lists its members with AHEAD_FIELDS. Decoding trusts nothing, and
// a decoded string_view points into the input.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/fields.h"
#include "fs/inode.h"

namespace ahead::inline wire {

template <class T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;

template <class T, class Bare>
concept MaybeConst = std::is_same_v<std::remove_const_t<T>, Bare>;

void fields_of(MaybeConst<Inode> auto& i, auto& visit) {
  visit(i.ino, i.parent, i.mode, i.uid, i.gid, i.links, i.size, i.atime, i.mtime, i.ctime,
        i.version, i.access_version, i.content_version, i.content, i.has_xattrs);
}
void fields_of(MaybeConst<Identity> auto& user, auto& visit) {
  visit(user.uid, user.gid, user.group_count, user.groups);
  visit.require(user.group_count <= kMaxGroups);
}
template <class T, class Visitor>
requires requires(T& value, Visitor& visit) { value.fields(visit); }
void fields_of(T& value, Visitor& visit) { value.fields(visit); }

class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  void operator()(const auto&... values) { (put(values), ...); }
  void require(bool) {}

 private:
  template <Scalar T>
  void put(const T& value) {
    auto bits = static_cast<uint64_t>(value);
    for (; bits >= 0x80; bits >>= 7) out_.push_back(static_cast<char>(bits | 0x80));
    out_.push_back(static_cast<char>(bits));
  }
  void put(std::string_view text) {
    put(text.size());
    out_.append(text);
  }
  void put(const std::string& text) { put(std::string_view(text)); }
  void put(const Hash& hash) {
    put(!hash.empty());
    if (!hash.empty()) out_.append(reinterpret_cast<const char*>(&hash), sizeof hash);
  }
  template <class T, size_t N>
  void put(const std::array<T, N>& items) {
    for (const T& item : items) put(item);
  }
  template <class T>
  void put(const std::vector<T>& items) {
    put(items.size());
    for (const T& item : items) put(item);
  }
  template <class T>
  void put(const std::optional<T>& item) {
    put(item.has_value());
    if (item) put(*item);
  }
  template <class... T>
  void put(const std::variant<T...>& choice) {
    put(choice.index());
    std::visit([this](const auto& chosen) { put(chosen); }, choice);
  }
  template <class T>
  void put(const T& value) {
    fields_of(value, *this);
  }

  std::string& out_;
};

class Decoder {
 public:
  explicit Decoder(std::string_view in) : in_(in) {}

  void operator()(auto&... values) { (get(values), ...); }
  void require(bool holds) {
    if (holds) return;
    ok_ = false;
    in_ = {};
  }
  bool ok() const { return ok_; }
  bool at_end() const { return in_.empty(); }

 private:
  std::string_view take(size_t count) {
    require(count <= in_.size());
    const std::string_view taken = in_.substr(0, count);
    in_.remove_prefix(taken.size());
    return taken;
  }
  uint64_t number() {
    uint64_t bits = 0;
    for (int shift = 0; shift < 64 && !in_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(in_.front());
      in_.remove_prefix(1);
      bits |= uint64_t{byte & 0x7fu} << shift;
      if (byte < 0x80) return bits;
    }
    require(false);
    return 0;
  }

  template <Scalar T>
  void get(T& value) {
    const uint64_t bits = number();
    value = static_cast<T>(bits);
    require(static_cast<uint64_t>(value) == bits);
  }
  void get(std::string_view& text) { text = take(number()); }
  void get(std::string& text) { text = take(number()); }
  void get(Hash& hash) {
    hash = {};
    if (number()) take(sizeof hash).copy(reinterpret_cast<char*>(&hash), sizeof hash);
  }
  template <class T, size_t N>
  void get(std::array<T, N>& items) {
    for (T& item : items) get(item);
  }
  template <class T>
  void get(std::vector<T>& items) {
    items.clear();
    for (uint64_t left = number(); left > 0 && ok_; left--) {
      require(!in_.empty());
      get(items.emplace_back());
    }
  }
  template <class T>
  void get(std::optional<T>& item) {
    item.reset();
    if (number()) get(item.emplace());
  }
  template <class... T>
  void get(std::variant<T...>& choice) {
    const uint64_t index = number();
    require(index < sizeof...(T));
    uint64_t at = 0;
    ((at++ == index ? get(choice.template emplace<T>()) : void()), ...);
  }
  template <class T>
  void get(T& value) {
    fields_of(value, *this);
  }

  std::string_view in_;
  bool ok_ = true;
};

std::string encode(const auto& value) {
  std::string bytes;
  Encoder{bytes}(value);
  return bytes;
}

// Empty unless `bytes` is exactly one T.
template <class T>
std::optional<T> decode(std::string_view bytes) {
  T value{};
  Decoder decoder(bytes);
  decoder(value);
  if (!decoder.ok() || !decoder.at_end()) return std::nullopt;
  return value;
}

}  // namespace ahead::inline wire
