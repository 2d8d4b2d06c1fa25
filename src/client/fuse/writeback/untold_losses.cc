#include "client/fuse/writeback/untold_losses.h"

#include <fcntl.h>

#include <algorithm>

#include "base/durable.h"
#include "base/log.h"
#include "client/fuse/writeback/write_spool.h"

namespace ahead::client::mount {

bool may_be_within(Share& share, Ino file, const Place& place, Ino moved) {
  if (moved == file) return true;
  const Result<Inode> inode = share.inode(file);
  if (inode && inode->links == 0) return false;
  if (!inode || inode->links > 1 || place.folder == Ino::none) return true;
  if (const Result<Inode> named = share.name(place.folder, place.name);
      !named || named->ino != file)
    return true;
  // The cache can be stale enough to hold a cycle.
  Ino at = place.folder;
  for (size_t depth = 0; at != moved && depth < kMaxPath; depth++) {
    if (is_volume_root(at)) return false;
    const Result<Inode> folder = share.inode(at);
    if (!folder) return true;
    at = folder->parent;
  }
  return true;
}

// A loss is noted under its file's number. Stores that may be unsaved are noted as "NUMBER-BOOT",
// since their program does not outlast the machine.
void UntoldLosses::begin(const std::string& clients_folder) {
  folder_ = clients_folder + "/lost";
  boot_ = WriteSpool::this_boot();
  const Status made = make_folder(folder_);
  Result<std::vector<std::string>> names = made ? list_folder(folder_) : made.error();
  if (!names) return log_warning("cannot look for lost stores: ", names.error().message);
  std::ranges::sort(*names);
  for (const std::string& name : *names) {
    const std::string path = concat(folder_, "/", name);
    const Ino file{strtoull(name.c_str(), nullptr, 10)};
    if (name != concat(uint64_t(file))) {
      if (path == note_of_stores(file)) note_writes(file, EIO);
      ::unlink(path.c_str());
      continue;
    }
    const MutexLock lock(mutex_);
    Loss& loss = losses_[file] = {.error = EIO};
    if (const Result<std::string> bytes = read_file(path)) {
      if (auto noted = decode<Loss>(*bytes); noted && noted->error > 0) loss = std::move(*noted);
    }
  }
}

std::string UntoldLosses::note_of_stores(Ino file) const {
  return concat(folder_, "/", uint64_t(file), "-", boot_);
}

std::optional<UntoldLosses::Loss> UntoldLosses::loss_of(Ino file) {
  const MutexLock lock(mutex_);
  const auto lost = losses_.find(file);
  return lost == losses_.end() ? std::nullopt : std::optional(lost->second);
}

void UntoldLosses::set(Ino file, std::optional<Loss> loss) {
  if (loss_of(file) == loss) return;
  if (const MutexLock lock(mutex_); loss) {
    losses_[file] = *loss;
  } else {
    losses_.erase(file);
  }
  const std::string path = concat(folder_, "/", uint64_t(file));
  if (const Status noted = loss ? replace_file(path, encode(*loss)) : remove_tree(path); !noted)
    log_warning("cannot note lost stores for the next daemon: ", noted.error().message);
}

void UntoldLosses::note_stores(Ino file, Place place, int error, const CacheView& cache) {
  Loss loss{error, true, place.folder, std::move(place.name)};
  // The cache can be stale enough to hold a cycle.
  for (Inode at{.parent = place.folder}; at.parent != Ino::none && loss.above.size() < kMaxPath;) {
    loss.above.push_back(at.parent);
    if (is_volume_root(at.parent) || !cache.find_inode(at.parent, at)) break;
  }
  const MutexLock noting(noting_);
  set(file, std::move(loss));
}

void UntoldLosses::note_writes(Ino file, int error) {
  const MutexLock noting(noting_);
  if (!loss_of(file)) set(file, Loss{.error = error});
}

void UntoldLosses::begin_stores(Ino file) {
  const MutexLock noting(noting_);
  stored_to_.insert(file);
  if (const Result<Fd> note = open_file(note_of_stores(file), O_WRONLY | O_CREAT); !note)
    log_warning("cannot note a mapping for the next daemon: ", note.error().message);
}

void UntoldLosses::end_stores(Ino file) {
  const MutexLock noting(noting_);
  stored_to_.erase(stored_to_.find(file));
  if (!stored_to_.contains(file)) ::unlink(note_of_stores(file).c_str());
}

void UntoldLosses::forget(Ino file) {
  if (!loss_of(file)) return;
  const MutexLock noting(noting_);
  set(file, std::nullopt);
}

bool UntoldLosses::concerns(const Mutation& change, const CacheView& cache) {
  if (change.verb != Verb::link && change.verb != Verb::rename) return false;
  const MutexLock lock(mutex_);
  const auto moves_one = [&](std::optional<Ino> moved) AHEAD_REQUIRES(mutex_) {
    return moved && std::ranges::any_of(losses_, [&](const auto& lost) {
             return lost.first == *moved || std::ranges::count(lost.second.above, *moved) > 0;
           });
  };
  if (losses_.empty() || change.verb == Verb::link) return moves_one(change.ino);
  return moves_one(cache.find_name(change.folder, change.name)) ||
         (change.has(Mutation::kExchange) &&
          moves_one(cache.find_name(change.to_folder, change.to_name)));
}

Status UntoldLosses::find(Ino file, bool replaces) {
  const MutexLock lock(mutex_);
  const auto lost = losses_.find(file);
  if (lost == losses_.end() || !(replaces || lost->second.is_of_stores)) return {};
  return Error{lost->second.error};
}

Status UntoldLosses::report(Ino file, bool replaces) {
  Status saved = find(file, replaces);
  if (!saved) forget(file);
  return saved;
}

Status UntoldLosses::report_below(Share& share, Ino folder, bool is_only_user) {
  MutexLock lock(mutex_);
  const auto losses = losses_;
  lock.unlock();
  Status saved;
  for (const auto& [file, loss] : losses) {
    if (!loss.is_of_stores || volume_of(file) != volume_of(folder)) continue;
    const Result<Inode> inode = share.inode(file);
    // On a shared host, a file that is out of this user's reach may still be in another's.
    const bool is_out_of_reach = !inode && inode.error().code == ESTALE;
    if (inode ? inode->links == 0 : is_out_of_reach && is_only_user) forget(file);
    if (is_out_of_reach || !may_be_within(share, file, {loss.folder, loss.name}, folder)) continue;
    forget(file);
    saved = Error{loss.error};
  }
  return saved;
}

}  // namespace ahead::client::mount
