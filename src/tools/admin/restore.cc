// A backup and the ranges of inode numbers that were leased for it determine one sequence of
// mutations. So a restore that was interrupted can be resumed by making the same sequence again,
// and skipping as many as were saved. The share itself records that, as names in a folder:
//
//   /.ahead-restore/backup-HASH   which backup this is
//                   lease-FIRST   each range of inode numbers that is in use
//                   saved-COUNT   how many mutations have been made
//
// Each batch ends by renaming saved-COUNT. A batch passes whole or not at all, so the count is
// exact, and a batch fails if another restore, or a late batch of an earlier one, has moved it.
#include "tools/admin/restore.h"

#include <deque>
#include <iostream>
#include <unordered_map>

#include "base/log.h"
#include "fs/content/walk.h"
#include "wire/protocol/xattrs.h"

namespace ahead::tools {
namespace {

const Error kInconsistent = {EIO, "the backup refers to something that it does not hold"};
constexpr char kProgressFolder[] = ".ahead-restore";

// Ino::none if there is none.
Result<Ino> find_progress_folder(client::DirectLink& link) {
  const auto reply = link.ask(FetchPath{Ino::root, {kProgressFolder}});
  AHEAD_TRY(reply);
  const Ino found = reply->facts.names.at(0).names.at(0).ino;
  // Where users may write to the root, one of them could plant such a name.
  const auto inode = std::ranges::find(reply->facts.inodes, found, &Inode::ino);
  const bool ours = inode != reply->facts.inodes.end() && inode->is_folder() && inode->uid == 0;
  return ours ? found : Ino::none;
}

// Sends a restore's mutations, less those that an earlier run saved, and records how far it is.
class ResumableStream {
 public:
  explicit ResumableStream(client::DirectLink& link) : link_(link) {}

  Status begin(const Hash& fingerprint) {
    const std::string backup_name = "backup-" + to_hex(fingerprint);
    const auto folder = find_progress_folder(link_);
    AHEAD_TRY(folder);
    if (*folder == Ino::none && link_.welcome().root.size > 0) {
      return Error{ENOTEMPTY, "the share is not empty: restore into a new cluster"};
    }
    const auto lease = link_.lease();
    AHEAD_TRY(lease);
    next_record_ino_ = static_cast<uint64_t>(*lease);
    if (*folder != Ino::none) return resume(*folder, backup_name);
    folder_ = Ino{next_record_ino_++};
    // The share stays closed to users until finish() gives the root its own owner and mode.
    link_.add({.verb = Verb::set_attributes,
               .flags = Mutation::kSetUid | Mutation::kSetMode,
               .time = now(),
               .ino = Ino::root,
               .mode = 0700,
               .uid = 0});
    link_.add({.verb = Verb::create,
               .time = now(),
               .ino = folder_,
               .folder = Ino::root,
               .name = kProgressFolder,
               .mode = S_IFDIR | 0700});
    record(backup_name);
    link_.add(creation_of(count_name(0)));
    return link_.save();
  }

  Result<Ino> next_ino() {
    if (next_ino_ % kLeaseInos != 0) return Ino{next_ino_++};
    if (leases_.empty()) {
      const auto lease = link_.lease();
      AHEAD_TRY(lease);
      leases_.push_back(static_cast<uint64_t>(*lease));
      record(concat("lease-", leases_.back()));
    }
    next_ino_ = leases_.front();
    leases_.pop_front();
    return Ino{next_ino_++};
  }

  Status make(const Mutation& mutation) {
    if (++made_ <= recorded_) return {};
    link_.add(mutation);
    if (!link_.batch_is_full()) return {};
    record_count();
    return link_.send_batch();
  }

  // Removing the records changes the root's times, so `last` sets those in the same batch.
  Status finish(const Mutation& last) {
    record_count();
    records_.push_back(count_name(recorded_));
    for (const std::string& name : records_) {
      link_.add({.verb = Verb::remove, .time = now(), .folder = folder_, .name = name});
    }
    link_.add({.verb = Verb::remove,
               .flags = Mutation::kFolder,
               .time = now(),
               .folder = Ino::root,
               .name = kProgressFolder});
    link_.add(last);
    return link_.save();
  }

 private:
  static Time now() { return wall_time().count(); }
  static std::string count_name(uint64_t count) { return concat("saved-", count); }

  Status resume(Ino folder, const std::string& backup_name) {
    folder_ = folder;
    const auto listing = link_.ask(FetchListing{folder});
    AHEAD_TRY(listing);
    for (const Name& record : listing->facts.names.at(0).names) {
      const uint64_t number = std::strtoull(&record.name[record.name.find('-') + 1], nullptr, 10);
      if (record.name.starts_with("saved-")) {
        recorded_ = number;
        continue;
      }
      records_.push_back(record.name);
      if (record.name.starts_with("lease-")) leases_.push_back(number);
    }
    if (!std::ranges::count(records_, backup_name)) {
      return Error{ENOTEMPTY,
                   "the share is half restored from another backup: finish that one, "
                   "or restore into a new cluster"};
    }
    std::ranges::sort(leases_);  // later leases have higher numbers
    std::cout << "Resuming a restore that was interrupted.\n";
    return {};
  }

  Mutation creation_of(std::string_view name) {
    return {.verb = Verb::create,
            .time = now(),
            .ino = Ino{next_record_ino_++},
            .folder = folder_,
            .name = name,
            .mode = S_IFREG};
  }

  void record(const std::string& name) { link_.add(creation_of(records_.emplace_back(name))); }

  void record_count() {
    const std::string from = count_name(std::exchange(recorded_, made_)), to = count_name(made_);
    link_.add({.verb = Verb::rename,
               .time = now(),
               .folder = folder_,
               .name = from,
               .to_folder = folder_,
               .to_name = to});
  }

  client::DirectLink& link_;
  Ino folder_{};
  std::vector<std::string> records_;  // the names in it, but for the count's
  uint64_t next_record_ino_ = 0;
  std::deque<uint64_t> leases_;  // recorded, and not yet begun in this run
  uint64_t next_ino_ = 0;
  uint64_t made_ = 0, recorded_ = 0;
};

class Restorer {
 public:
  explicit Restorer(ResumableStream& stream) : stream_(stream) {}

  Status index(const BackupPiece& piece) {
    for (const std::string_view chunk : piece.chunks) chunks_.emplace(hash_chunk(chunk), chunk);
    for (const XattrsOf& xattrs : piece.xattrs) xattrs_.emplace(xattrs.ino, xattrs.bytes);
    return {};
  }

  Status make_names(const BackupPiece& piece) {
    std::unordered_map<Ino, const Inode*> inodes;
    for (const Inode& inode : piece.inodes) inodes.emplace(inode.ino, &inode);
    if (inodes.contains(Ino::root)) root_ = *inodes.at(Ino::root);
    for (const Names& page : piece.pages) {
      for (const Name& name : page.names) {
        if (!made_.contains(page.folder) || !inodes.contains(name.ino)) return kInconsistent;
        const Inode& inode = *inodes.at(name.ino);
        if (inode.is_symlink() && target_of(inode).empty()) {
          std::cerr << "Left out the symlink '" << name.name << "', whose target is only a NUL.\n";
          continue;
        }
        const bool in_the_way = page.folder == Ino::root && name.name == kProgressFolder;
        AHEAD_TRY(make_name(made_.at(page.folder), name.name + (in_the_way ? ".old" : ""), inode));
        names_++;
      }
    }
    return {};
  }

  // Filling a folder changes its times, so they are set last.
  Result<uint64_t> finish() {
    for (const Inode& folder : folders_) AHEAD_TRY(set_attributes(made_.at(folder.ino), folder));
    AHEAD_TRY(set_xattrs(Ino::root, root_));
    AHEAD_TRY(stream_.finish(attributes_like(Ino::root, root_)));
    return names_;
  }

 private:
  Status make_name(Ino folder, std::string_view name, const Inode& old) {
    Mutation naming{.verb = Verb::link, .time = old.ctime, .folder = folder, .name = name};
    if (const auto made = made_.find(old.ino); made != made_.end()) {
      naming.ino = made->second;
      return stream_.make(naming);
    }
    const auto ino = stream_.next_ino();
    AHEAD_TRY(ino);
    naming.verb = Verb::create;
    naming.ino = *ino;
    naming.mode = old.mode & S_IFMT;  // closed to all until it has its owner
    if (old.is_symlink()) naming.data = target_of(old);
    AHEAD_TRY(stream_.make(naming));
    if (old.links > 1) made_.emplace(old.ino, naming.ino);
    if (old.is_folder()) {
      folders_.push_back(old);
      return {};
    }
    if (old.is_file()) AHEAD_TRY(write_content(naming.ino, old));
    return set_attributes(naming.ino, old);
  }

  // The servers of 0.1 took targets that hold a NUL. No program could see past it.
  std::string_view target_of(const Inode& symlink) const {
    const auto chunk = chunks_.find(symlink.content);
    return chunk == chunks_.end() ? "" : chunk->second.substr(0, chunk->second.find('\0'));
  }

  Status write_content(Ino ino, const Inode& old) {
    TreeWalk walk(old.content, old.size);
    while (const auto node = walk.next()) {
      const auto chunk = chunks_.find(node->hash);
      if (chunk == chunks_.end()) return kInconsistent;
      if (node->height > 0) {
        walk.enter(*node, chunk->second);
      } else {
        AHEAD_TRY(stream_.make(
            {.verb = Verb::write, .ino = ino, .offset = node->offset, .data = chunk->second}));
      }
    }
    return stream_.make({.verb = Verb::resize, .ino = ino, .offset = old.size});
  }

  // They also took any bytes as extended attributes. Clients read malformed ones as none.
  Status set_xattrs(Ino ino, const Inode& old) {
    if (!old.has_xattrs || (!old.is_file() && !old.is_folder())) return {};
    const Xattrs xattrs = only_valid(decode_xattrs(xattrs_[old.ino]));
    if (xattrs.empty()) return {};
    return stream_.make({.verb = Verb::set_xattrs, .ino = ino, .data = encode_xattrs(xattrs)});
  }

  static Mutation attributes_like(Ino ino, const Inode& old) {
    return {.verb = Verb::set_attributes,
            .flags = Mutation::kSetAll,
            .time = old.ctime,
            .ino = ino,
            .mode = old.mode & 07777,
            .uid = old.uid,
            .gid = old.gid,
            .atime = old.atime,
            .mtime = old.mtime};
  }

  Status set_attributes(Ino ino, const Inode& old) {
    AHEAD_TRY(set_xattrs(ino, old));
    return stream_.make(attributes_like(ino, old));
  }

  ResumableStream& stream_;
  std::unordered_map<Hash, std::string_view> chunks_;
  std::unordered_map<Ino, std::string> xattrs_;
  // The new number of each folder, and of each file that has several names.
  std::unordered_map<Ino, Ino> made_{{Ino::root, Ino::root}};
  Inode root_;
  std::vector<Inode> folders_;  // but for the root
  uint64_t names_ = 0;
};

}  // namespace

Result<uint64_t> restore(const BackupReader& backup, const std::vector<Revoke>& also_revoked,
                         client::DirectLink& link) {
  ResumableStream stream(link);
  Restorer restorer(stream);
  AHEAD_TRY(backup.each_piece([&](const BackupPiece& piece) { return restorer.index(piece); }));
  AHEAD_TRY(stream.begin(backup.fingerprint()));
  const auto first = backup.first_piece();
  AHEAD_TRY(first);
  for (const std::vector<Revoke>* orders : {&first->revocations, &also_revoked}) {
    for (const Revoke& order : *orders) AHEAD_TRY(link.ask(order));
  }
  AHEAD_TRY(backup.each_piece([&](const auto& piece) { return restorer.make_names(piece); }));
  return restorer.finish();
}

Result<bool> has_unfinished_restore(client::DirectLink& link) {
  const auto folder = find_progress_folder(link);
  AHEAD_TRY(folder);
  return *folder != Ino::none;
}

}  // namespace ahead::tools
