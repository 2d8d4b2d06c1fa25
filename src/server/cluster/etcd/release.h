// A version of etcd, and what its source and change log say that it can be trusted with.
#pragma once

#include <compare>
#include <optional>
#include <string>

namespace ahead::server::etcd {

struct Release {
  static constexpr char kAccepted[] = "3.4.22 or a later 3.4, 3.5.8 or a later 3.5, or 3.6";

  int major = 0, minor = 0, patch = 0;

  // From a text that begins like "3.4.23".
  static std::optional<Release> parse(const std::string& text);
  std::string text() const;

  // Before 3.4.21 and 3.5.5 a lone voter can lose confirmed writes. Before 3.4.22 a member cannot
  // join while a dead one's name does not resolve, and 3.5 speaks TLS 1.3 only from 3.5.8.
  bool is_too_old() const;
  // Earlier ones can rename their copy over a snapshot that has arrived meanwhile.
  bool defragments_safely() const;

  auto operator<=>(const Release&) const = default;
};

}  // namespace ahead::server::etcd
