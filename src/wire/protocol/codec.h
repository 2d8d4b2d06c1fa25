// Turns structs into bytes and back, for messages and for stored rows alike.
//
// A value is its fixed part, and then its tagged fields. In the fixed part integers are varints,
// strings and vectors follow their length, a variant follows its index, and a struct is just the
// members that it lists with AHEAD_FIELDS. That part has no tags or lengths, and never changes.
//
// Members that a later release adds are listed with AHEAD_ADDED_FIELDS, and are sent as tagged
// fields, much as in Kafka's protocol: each says which struct of the value it belongs to, which
// member it is, and how long it is, so a program that does not know it can skip it. One that is
// zero or empty is left out. A value that uses nothing new is therefore byte for byte what an older
// release wrote, which is why a store, a backup or a cluster's files from 0.1 need no migration.
//
// Decoding trusts nothing, and a decoded string_view points into the input.
#pragma once

#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/fields.h"
#include "base/result.h"
#include "fs/inode.h"

namespace ahead::inline wire {

template <class T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T>;

template <class T, class Bare>
concept MaybeConst = std::is_same_v<std::remove_const_t<T>, Bare>;

void fields_of(MaybeConst<ListModes> auto& modes, auto& visit) {
  auto bits = std::bit_cast<uint16_t>(modes);
  visit(bits);
  if constexpr (requires { modes = {}; }) modes = std::bit_cast<ListModes>(bits);
}
// A program that knows nothing of access lists skips the added members. The mode that it is left
// with is narrowed, so it grants no more than the list does, and neither does a copy that it makes.
void fields_of(MaybeConst<Inode> auto& i, auto& visit) {
  uint32_t mode = i.mode_without_list();
  visit(i.ino, i.parent, mode, i.uid, i.gid, i.links, i.size, i.atime, i.mtime, i.ctime, i.version,
        i.access_version, i.content_version, i.content, i.has_xattrs);
  if constexpr (requires { i.mode = 0; }) i.mode = mode | i.lists.overstated;
}
// For a message that tells inodes to a client, to follow the inodes themselves.
void visit_signatures(auto& inodes, auto& visit) {
  for (auto& inode : inodes) visit(inode.signature);
}
void fields_of(MaybeConst<Identity> auto& user, auto& visit) {
  // Up to version 6 there was room for just so many, and all of it was written. Any more follow.
  std::array<uint32_t, Identity::kOldMaxGroups> first;
  for (size_t i = 0; i < first.size(); i++) first[i] = user.groups[i];
  visit(user.uid, user.gid, user.group_count, first);
  if constexpr (requires { user.groups[0] = 0; }) {
    for (size_t i = 0; i < first.size(); i++) user.groups[i] = first[i];
  }
  visit.require(user.group_count <= kMaxGroups);
  for (size_t i = first.size(); i < user.group_count && i < kMaxGroups; i++) visit(user.groups[i]);
}
template <class T, class Visitor>
requires requires(T& value, Visitor& visit) { value.fields(visit); }
void fields_of(T& value, Visitor& visit) { value.fields(visit); }

struct TaggedField {
  uint64_t owner =
      0;  // the structs of a value are numbered from 0, in the order in which they begin
  uint64_t tag = 0;
  std::string_view value;  // a whole value, which may have tagged fields of its own

  AHEAD_FIELDS(owner, tag, value)
};

template <class T>
concept HasAddedFields = T::kHasAddedFields;

std::string encode(const auto& value);
template <class T>
std::optional<T> decode(std::string_view bytes);

// Writes fixed parts. Use encode() or append_encoded() for anything that may gain members.
class Encoder {
 public:
  explicit Encoder(std::string& out, std::string* tagged = nullptr) : out_(out), tagged_(tagged) {}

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
    const uint64_t owner = structs_++;
    if constexpr (HasAddedFields<T>) {
      const auto put_all = [&](const auto&... members) {
        uint64_t tag = 0;
        (put_tagged(owner, tag++, members), ...);
      };
      value.added_fields(put_all);
    }
    fields_of(value, *this);
  }

  // An added member is a number, an optional, a string or a vector.
  template <class T>
  void put_tagged(uint64_t owner, uint64_t tag, const T& member) {
    if constexpr (requires { member.empty(); }) {
      if (member.empty()) return;
    } else {
      if (!static_cast<bool>(member)) return;
    }
    AHEAD_CHECK(tagged_);
    Encoder{*tagged_}(owner, tag, encode(member));
  }

  std::string& out_;
  std::string* const tagged_;
  uint64_t structs_ = 0;
};

// Reads fixed parts, and gives their structs the members that it finds in `tagged`. Use decode()
// for anything that may gain members.
class Decoder {
 public:
  explicit Decoder(std::string_view in, std::string_view tagged = {}) : in_(in), tagged_(tagged) {}

  void operator()(auto&... values) { (get(values), ...); }
  void require(bool holds) {
    if (holds) return;
    ok_ = false;
    in_ = {};
  }
  bool ok() const { return ok_; }
  bool at_end() const { return in_.empty(); }
  std::string_view rest() const { return in_; }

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
    const uint64_t owner = structs_++;
    if constexpr (HasAddedFields<T>) {
      while (const std::optional<TaggedField> field = next_tagged_field_of(owner)) {
        const auto get_one = [&](auto&... members) {
          uint64_t tag = 0;
          ((tag++ == field->tag ? get_tagged(field->value, members) : void()), ...);
        };
        value.added_fields(get_one);
      }
    }
    fields_of(value, *this);
  }

  template <class T>
  void get_tagged(std::string_view bytes, T& member) {
    std::optional<T> decoded = decode<T>(bytes);
    require(decoded.has_value());
    if (decoded) member = std::move(*decoded);
  }

  // Passes over those of earlier structs, to which only a newer release has added members.
  std::optional<TaggedField> next_tagged_field_of(uint64_t owner) {
    while (!tagged_.empty()) {
      Decoder next(tagged_);
      TaggedField field;
      next(field.owner, field.tag, field.value);
      if (field.owner > owner) break;
      tagged_ = next.rest();
      if (field.owner == owner) return field;
    }
    return std::nullopt;
  }

  std::string_view in_;
  std::string_view tagged_;
  uint64_t structs_ = 0;
  bool ok_ = true;
};

// Appends one value, whose fixed part is made of `parts`.
void append_encoded(std::string& bytes, const auto&... parts) {
  std::string tagged;
  Encoder{bytes, &tagged}(parts...);
  bytes += tagged;
}

std::string encode(const auto& value) {
  std::string bytes;
  append_encoded(bytes, value);
  return bytes;
}

// Whether `bytes` is nothing but tagged fields, in rising order.
inline bool are_tagged_fields(std::string_view bytes) {
  Decoder decoder(bytes);
  for (std::optional<std::pair<uint64_t, uint64_t>> last; !decoder.at_end();) {
    TaggedField field;
    decoder(field);
    decoder.require(last < std::pair(field.owner, field.tag));
    last = {field.owner, field.tag};
  }
  return decoder.ok();
}

// Empty unless `bytes` is exactly one T.
template <class T>
std::optional<T> decode(std::string_view bytes) {
  // Only reading the fixed part tells where it ends, so a value with tagged fields is read twice.
  // That keeps the usual value, which has none, free of any length or marker.
  for (std::string_view tagged;;) {
    T value{};
    Decoder decoder(bytes, tagged);
    decoder(value);
    if (!decoder.ok()) return std::nullopt;
    if (decoder.rest().size() == tagged.size()) return value;
    tagged = decoder.rest();
    if (!are_tagged_fields(tagged)) return std::nullopt;
  }
}

}  // namespace ahead::inline wire
