#include "wire/content/bundle.h"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "fs/content/chunk.h"

namespace ahead::inline wire {

std::string bundle_of(const OfficeKey& key, Version version, const std::vector<Name>& names,
                      std::span<const Inode> inodes) {
  Facts bundle;
  for (const Name& name : names) {
    const auto found = std::ranges::lower_bound(inodes, name.ino, {}, &Inode::ino);
    if (found != inodes.end() && found->ino == name.ino && key.covers(*found)) {
      bundle.inodes.push_back(*found);
    }
  }
  bundle.names.push_back({.folder = key.folder,
                          .kind = Names::Kind::listing,
                          .version = version,
                          .first_page = true,
                          .last_page = true,
                          .names = names});
  return encode(bundle);
}

std::vector<Digest> take_digests(Facts& facts, std::span<const OfficeKey> keys) {
  std::unordered_map<Ino, const OfficeKey*> key_of;
  for (const OfficeKey& key : keys) key_of[key.folder] = &key;
  std::ranges::sort(facts.inodes, {}, &Inode::ino);
  facts.inodes.erase(std::unique(facts.inodes.begin(), facts.inodes.end()), facts.inodes.end());
  std::vector<Digest> digests;
  std::unordered_set<Ino> still_named;
  std::erase_if(facts.names, [&](const Names& page) {
    const OfficeKey* const key = key_of[page.folder];
    if (!key || !page.first_page || !page.last_page || page.names.size() < 2) {
      for (const Name& name : page.names) still_named.insert(name.ino);
      return false;
    }
    for (const Name& name : page.names) {
      const auto found = std::ranges::lower_bound(facts.inodes, name.ino, {}, &Inode::ino);
      if (found != facts.inodes.end() && !key->covers(*found)) still_named.insert(name.ino);
    }
    const std::string bundle = bundle_of(*key, page.version, page.names, facts.inodes);
    digests.push_back({page.folder, hash_chunk(bundle)});
    return true;
  });
  std::erase_if(facts.inodes, [&](const Inode& inode) {
    return !inode.is_folder() && !still_named.contains(inode.ino);
  });
  return digests;
}

}  // namespace ahead::inline wire
