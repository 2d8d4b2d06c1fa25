// Errors as values. To drop one on purpose, assign it to std::ignore and say why.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>
#include <variant>

#include "base/check.h"

namespace ahead::inline base {

struct Error {
  int code = 0;         // the closest errno
  std::string message;  // for a person: what failed and why
};

// The error in errno, as "`what`: reason".
Error system_error(std::string_view what);
Error system_error(std::string_view what, std::error_code why);

template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() { return std::get<0>(state_); }
  const T& operator*() const { return std::get<0>(state_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Error& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, Error> state_;
};

class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}

  explicit operator bool() const { return !error_; }
  const Error& error() const { return *error_; }

 private:
  std::optional<Error> error_;
};

// For AHEAD_TRY(assign(member, make_it())).
template <class T>
Status assign(T& target, Result<T> value) {
  if (!value) return value.error();
  target = std::move(*value);
  return {};
}

}  // namespace ahead::inline base

// Returns from the calling function if a Status or Result holds an error.
#define AHEAD_TRY(outcome)                                      \
  do {                                                          \
    if (auto&& tried = (outcome); !tried) return tried.error(); \
  } while (false)
