#include "server/cluster/etcd/release.h"

#include <cstdio>

#include "base/log.h"

namespace ahead::server::etcd {

std::optional<Release> Release::parse(const std::string& text) {
  Release release;
  if (std::sscanf(text.c_str(), "%d.%d.%d", &release.major, &release.minor, &release.patch) != 3)
    return std::nullopt;
  return release;
}

std::string Release::text() const { return concat(major, ".", minor, ".", patch); }

bool Release::is_too_old() const {
  return *this < (*this < Release{3, 5} ? Release{3, 4, 22} : Release{3, 5, 8});
}

bool Release::defragments_safely() const {
  return *this >= (*this < Release{3, 5}   ? Release{3, 4, 38}
                   : *this < Release{3, 6} ? Release{3, 5, 23}
                                           : Release{3, 6, 5});
}

}  // namespace ahead::server::etcd
