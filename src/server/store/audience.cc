#include "server/store/audience.h"

#include <openssl/hmac.h>
#include <unistd.h>

#include <ranges>

namespace ahead::server {
namespace {

constexpr size_t kMostRemembered = 256 * 1024;

Hash hmac(const Hash& key, std::string_view text) {
  Hash result;
  AHEAD_CHECK(HMAC(EVP_sha256(), key.bytes.data(), key.bytes.size(),
                   reinterpret_cast<const uint8_t*>(text.data()), text.size(), result.bytes.data(),
                   nullptr));
  return result;
}

}  // namespace

std::optional<OfficeKey> Audiences::key_of(Ino folder) {
  // The modes in a snapshot do not say who may read it today.
  if (in_snapshot(folder)) return std::nullopt;
  std::optional<Audience> audience = audience_above(folder);
  const InodeRow* const row = audience ? rows_(folder) : nullptr;
  if (!row || !may_browse(user_, *row) || share_.secret.empty()) return std::nullopt;
  if (!require(*audience, row->inode, R_OK | X_OK)) audience->is_private = true;

  std::string description = "office key";
  append_encoded(description, share_.key_generation,
                 audience->is_private ? std::optional(user_.uid) : std::nullopt, audience->groups,
                 audience->unlisted);
  return OfficeKey{.folder = folder,
                   .key = hmac(share_.secret, description),
                   .is_private = audience->is_private,
                   .groups = std::move(audience->groups)};
}

std::optional<Audiences::Audience> Audiences::audience_above(Ino folder) {
  if (above_.size() > kMostRemembered) above_.clear();
  above_.try_emplace(Ino::root);
  std::vector<InodeRow> below;
  for (Ino at = folder; !above_.contains(at); at = below.back().inode.parent) {
    const InodeRow* const row = rows_(at);
    if (!row) return std::nullopt;
    below.push_back(*row);
  }
  for (const InodeRow& child : below | std::views::reverse) {
    const InodeRow* const parent = rows_(child.inode.parent);
    if (!parent) return std::nullopt;
    Audience audience = above_.at(child.inode.parent);
    if (!require(audience, parent->inode, R_OK | X_OK)) {
      if (!require(audience, parent->inode, X_OK)) audience.is_private = true;
      // With `named_at`, so that those who knew only an earlier name are left behind.
      std::string names;
      append_encoded(names, audience.unlisted, child.inode.ino, child.named_at);
      if (!audience.is_private) audience.unlisted = hash_chunk(names + '.');
    }
    above_.emplace(child.inode.ino, std::move(audience));
  }
  return above_.at(folder);
}

bool Audiences::require(Audience& audience, const Inode& folder, uint32_t rights) const {
  // A folder of mode 0705 keeps out its group, so the others' bits alone are not enough.
  const uint32_t mode = folder.mode_without_list();
  if ((mode >> 3 & rights) != rights) return false;
  if ((mode & rights) == rights) return true;
  if (!user_.in_group(folder.gid)) return false;
  const auto place = std::ranges::lower_bound(audience.groups, folder.gid);
  if (place == audience.groups.end() || *place != folder.gid) {
    audience.groups.insert(place, folder.gid);
  }
  return true;
}

}  // namespace ahead::server
