// The blobs on this server's disk. A small one is a file. Large ones are appended to a pack, which
// the store comes to share, and an empty file's name says where:
//
//   <last>-<hash>                          a blob
//   <last>-<hash>.<pack>.<offset>.<size>   a blob that is in <pack>.pack
//
// Any thread may use it.
#pragma once

#include <map>

#include "server/cluster/peers/messages.h"
#include "server/log/pack.h"

namespace ahead::server::cluster {

BlobName name_for(Position last, std::string_view bytes);

class BlobFiles {
 public:
  // A blob's room in a pack. Whoever holds one keeps that pack from being swept.
  struct Slot {
    std::shared_ptr<Pack> pack;
    uint64_t offset = 0, size = 0;
  };

  explicit BlobFiles(std::string folder) : folder_(std::move(folder)) {}

  const std::string& folder() const { return folder_; }
  // From now on put() gives its files a second name there, if it can: see log_links.h. Call it
  // before any other thread uses this.
  void link_into(std::string folder) { links_ = std::move(folder); }
  // Call it once no server can go back to a release that knows no packs.
  void use_packs();

  // Null if the blob is to be a file of its own. It never waits for the disk. Pass the result to
  // put(). Without an `owner`, the bytes must last until that returns.
  std::shared_ptr<const Slot> reserve(const BlobName& name, std::string_view bytes,
                                      std::shared_ptr<const void> owner);
  // These make it durable.
  Status put(const BlobName& name, std::string_view bytes, const std::shared_ptr<const Slot>& slot);
  Status put(const BlobName& name, std::string_view bytes) {
    return put(name, bytes, reserve(name, bytes, nullptr));
  }
  // It never returns damaged bytes.
  Result<std::string> get(const BlobName& name);
  // The log has named these blobs, which hold the encoded `entries`. Returns the parts of those
  // that are in packs. A pack from before this process began does not count: after a kill or a
  // failed fsync it may read well without being on the disk.
  std::vector<Stretch> note_committed(std::span<const BlobName> names, Position first,
                                      std::span<const std::string> entries);
  void sweep(Position trimmed);

 private:
  using Key = std::pair<Position, std::array<uint64_t, 2>>;
  struct Packed {
    std::shared_ptr<const Slot> slot;
    bool is_bad = false;  // it could not be written, or read back
  };

  std::string path_of(const BlobName& name) const;
  Status put_in_file(const BlobName& name, std::string_view bytes) const;
  void add_link(const std::string& path) const;
  Result<std::string> get_from_file(const BlobName& name) const;
  Result<std::string> get_from_earlier_pack(const BlobName& name);
  std::shared_ptr<const Slot> find(const BlobName& name) const;  // under mutex_
  void note_bad(const BlobName& name, const std::shared_ptr<const Slot>& slot);

  const std::string folder_;
  std::string links_;

  mutable std::mutex mutex_;  // never held over a system call
  bool uses_packs_ = false;
  Position trimmed_ = 0;
  std::shared_ptr<Pack> open_;
  std::multimap<Key, Packed> packed_;  // by this process

  std::mutex listing_;
  std::optional<std::set<std::string>>
      earlier_;  // the folder's names, when a blob was first missed
};

}  // namespace ahead::server::cluster
