#pragma once

#include <memory>
#include <optional>

#include "wire/protocol/codec.h"

namespace ahead::server {

// An optional member that few rows have, and so takes only a pointer's room in all the others. It
// is encoded as a std::optional.
template <class T>
class Rare {
 public:
  Rare() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): it stands in for one
  Rare(std::optional<T> value) : value_(value ? std::make_unique<T>(*std::move(value)) : nullptr) {}
  Rare(const Rare& other) : value_(other ? std::make_unique<T>(*other) : nullptr) {}
  Rare(Rare&&) noexcept = default;
  Rare& operator=(const Rare& other) { return *this = Rare(other); }
  Rare& operator=(Rare&&) noexcept = default;
  ~Rare() = default;

  explicit operator bool() const { return value_ != nullptr; }
  const T& operator*() const { return *value_; }
  const T* operator->() const { return value_.get(); }
  std::optional<T> copy() const { return value_ ? std::optional(*value_) : std::nullopt; }

  void fields(Encoder& encode) const { encode(copy()); }
  void fields(Decoder& decode) {
    std::optional<T> value;
    decode(value);
    *this = Rare(std::move(value));
  }

 private:
  std::unique_ptr<T> value_;
};

}  // namespace ahead::server
