#include "server/cluster/shelf.h"

#include <sys/stat.h>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

constexpr char kLenderFile[] = "lender";

}  // namespace

std::string Shelf::path_of(PackId id, uint64_t bytes) const {
  return concat(folder_, "/", pack_name(id, concat(".", bytes)));
}

Status Shelf::load() {
  packs_.clear();
  const auto lender = read_file(concat(folder_, "/", kLenderFile));
  lender_ = lender ? ServerId(std::strtoul(lender->c_str(), nullptr, 10)) : 0;
  if (lender_ == 0) return clear();
  const auto names = list_folder(folder_);
  AHEAD_TRY(names);
  for (const std::string& name : *names) {
    if (name == kLenderFile) continue;
    const std::string path = folder_ + "/" + name;
    const uint64_t bytes = std::strtoull(name.c_str() + (name.find('.') + 1), nullptr, 10);
    const auto id = pack_named(name, concat(".", bytes));
    struct stat file {};
    // One with a second name belongs to a store: the server ended just after it had installed that.
    if (id && !packs_.contains(*id) && ::stat(path.c_str(), &file) == 0 && file.st_nlink == 1 &&
        uint64_t(file.st_size) >= bytes) {
      packs_[*id] = bytes;
      // The rest may never have reached the disk.
      if (uint64_t(file.st_size) > bytes && ::truncate(path.c_str(), off_t(bytes)) != 0)
        return system_error(path);
    } else {
      AHEAD_TRY(remove_tree(path));
    }
  }
  return {};
}

uint64_t Shelf::bytes() const {
  uint64_t sum = 0;
  for (const auto& [id, bytes] : packs_) sum += bytes;
  return sum;
}

Result<std::map<std::string, uint64_t>> Shelf::hand_over(ServerId lender, const Snapshot& lent,
                                                         const std::string& copy) {
  if (lender != lender_) {
    AHEAD_TRY(clear());
    AHEAD_TRY(make_folder(folder_));
    AHEAD_TRY(replace_file(concat(folder_, "/", kLenderFile), concat(lender, "\n")));
    lender_ = lender;
  }
  std::map<std::string, uint64_t> kept;
  for (const auto& [name, size] : lent.files) {
    const auto id = pack_named(name);
    const auto pack = id ? packs_.find(*id) : packs_.end();
    if (pack == packs_.end() || pack->second > size) continue;
    if (::link(path_of(*id, pack->second).c_str(), (copy + "/" + name).c_str()) != 0)
      return system_error(copy + "/" + name);
    kept[name] = pack->second;
  }
  for (const auto& [id, bytes] : std::map(packs_)) {
    if (!kept.contains(pack_name(id))) AHEAD_TRY(drop(id));
  }
  return kept;
}

Status Shelf::put(PackId id, uint64_t bytes, const std::string& copy) {
  AHEAD_TRY(drop(id));
  if (::link((copy + "/" + pack_name(id)).c_str(), path_of(id, bytes).c_str()) != 0)
    return system_error(path_of(id, bytes));
  packs_[id] = bytes;
  return {};
}

Status Shelf::drop(PackId id) {
  const auto pack = packs_.extract(id);
  return pack ? remove_tree(path_of(id, pack.mapped())) : Status{};
}

Status Shelf::clear() {
  lender_ = 0;
  packs_.clear();
  return remove_tree(folder_);
}

}  // namespace ahead::server::cluster
