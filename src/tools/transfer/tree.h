// One side of an import or export: a local folder, or one on the share.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "fs/inode.h"
#include "wire/protocol/access_lists.h"
#include "wire/protocol/xattrs.h"

namespace ahead::tools {

// The names by which a folder of the share was found, from the last back to its volume's root.
struct Way {
  Ino folder{};
  std::string name;
  Ino leads_to{};
  std::shared_ptr<const Way> before;
};

struct TreeEntry {
  std::string path;  // absolute
  Inode inode;       // on local disk, only what stat shows, and `has_xattrs`
  dev_t device = 0;  // on the share, its volume
  // What the share cannot hold, such as "the attribute security.selinux", in words for the user.
  std::vector<std::string> left_out;
  // If it has an access list, a copy gets that one's rights, whatever its mode says.
  AccessLists lists;
  std::vector<std::string> narrowed;  // who has lost what as an NFSv4 list became these
  Status reached;                     // after an error, only its name and type are known
  std::shared_ptr<const Way> way;  // on the share: to it if it is a folder, or else to its folder

  std::string_view name() const { return std::string_view(path).substr(path.rfind('/') + 1); }
  std::string path_of(std::string_view child) const { return std::filesystem::path(path) / child; }
};

using TreeEntries = std::vector<TreeEntry>;

// A transfer makes each file and folder private and sticky, which no real one has reason to be, and
// gives it its true mode only when it is complete. So a later run can tell what an interrupted one
// left unfinished from what was there before, whose owner and mode are somebody's decision.
inline constexpr uint32_t kUnfinishedFile = S_ISVTX | 0600, kUnfinishedFolder = S_ISVTX | 0700;

inline bool is_unfinished(const Inode& inode) {
  // A folder that is made in a setgid folder inherits that bit.
  return (inode.mode & 01777) == (inode.is_folder() ? kUnfinishedFolder : kUnfinishedFile);
}

// That needs no --overwrite, so nothing else may go in its place.
inline bool replaces_an_attempt(const TreeEntry& file, const TreeEntry& old) {
  return file.inode.is_file() && old.inode.is_file() && is_unfinished(old.inode);
}

// What is to replace something is put together under such a name, beside that.
inline constexpr std::string_view kStagingPrefix = ".ahead-copying-";
inline constexpr size_t kStagingDigits = 32;

inline bool is_staged(const TreeEntry& entry) {
  return entry.name().starts_with(kStagingPrefix) &&
         entry.name().size() == kStagingPrefix.size() + kStagingDigits;
}

// An error with this code ends the transfer. Any other concerns one entry.
inline constexpr int kTransferBroken = ECONNABORTED;

class Tree {
 public:
  using ByteSink = std::function<Status(uint64_t offset, std::string_view bytes)>;

  virtual ~Tree() = default;

  virtual Identity user() const = 0;
  virtual Result<TreeEntry> top() = 0;
  // Many at once, since on the share they cost one round trip together.
  virtual std::vector<Result<TreeEntries>> list(std::span<const TreeEntry> folders) = 0;
  // The same inodes, as they are now.
  virtual std::vector<Result<TreeEntry>> look_again(std::span<const TreeEntry> entries) = 0;

  // The root (fs/blocks.h) that the first `length` bytes of a file or symlink would have.
  virtual Result<Hash> root_of(const TreeEntry& file, uint64_t length) = 0;
  // Announces a read(). They should then come in the same order.
  virtual void expect(const TreeEntry&, uint64_t /*from*/) {}
  // May leave out zeros.
  virtual Status read(const TreeEntry& file, uint64_t from, const ByteSink& sink) = 0;
  virtual Result<std::string> target_of(const TreeEntry& symlink) = 0;
  virtual Result<Xattrs> xattrs_of(const TreeEntry& entry) = 0;

  virtual Result<TreeEntry> create(const TreeEntry& folder, std::string_view name, uint32_t mode,
                                   std::string_view target) = 0;
  virtual Status link(const TreeEntry& folder, std::string_view name, const TreeEntry& file) = 0;
  // A folder must be empty.
  virtual Status remove(const TreeEntry& folder, const TreeEntry& file) = 0;
  // `file` takes the place of `old`. Both are in `folder`.
  virtual Status rename(const TreeEntry& folder, const TreeEntry& file, const TreeEntry& old) = 0;
  virtual Status write(const TreeEntry& file, uint64_t offset, std::string_view bytes) = 0;
  virtual Status resize(const TreeEntry& file, uint64_t size) = 0;
  // Fails, or has the next change of the entry fail, unless it still has the rights that it shows.
  virtual Status insist_on_rights(const TreeEntry& entry);
  // In place of those that xattrs_of() gives.
  virtual Status set_xattrs(const TreeEntry& entry, const Xattrs& xattrs) = 0;
  // False if the entry's file system has turned out to have no access lists.
  virtual bool keeps_lists(const TreeEntry& entry) = 0;
  // As setxattr. After EOPNOTSUPP, keeps_lists() is false.
  virtual Status set_list(const TreeEntry& entry, ListKind kind, std::string_view list) = 0;
  // Owner, mode and times.
  virtual Status set_attributes(const TreeEntry& entry, const Inode& like) = 0;
  // No change after this is kept, at a crash or a failed write, unless all before it are.
  virtual Status barrier() = 0;
  // Returns once every change is durable.
  virtual Status save() = 0;
};

inline Error replaced(const std::string& path) {
  return {ESTALE, path + ": it was changed or replaced meanwhile"};
}

inline bool have_same_owner_and_mode(const Inode& one, const Inode& other) {
  return one.mode == other.mode && one.uid == other.uid && one.gid == other.gid;
}

// Those that the share can hold, by name. `route` leads to the entry, and is followed to its end.
Result<Xattrs> read_xattrs(const TreeEntry& entry, const std::string& route);
Status write_xattrs(const TreeEntry& entry, const std::string& route, const Xattrs& xattrs);
Status write_list(const TreeEntry& entry, const std::string& route, ListKind kind,
                  std::string_view list);
Status write_owner_and_mode(const TreeEntry& entry, const std::string& route, const Inode& like);

}  // namespace ahead::tools
