#include "client/fuse/writeback/set_aside.h"

#include <fcntl.h>

#include <filesystem>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::client::mount {

using std::filesystem::path;

SetAside::SetAside(Ino ino, const std::string& run, uint64_t serial)
    : ino_(ino),
      folder_(path(run).parent_path().parent_path() / "set-aside"),
      name_(concat(folder_, "/", uint64_t(ino), "-", path(run).filename().string(), "-", serial)) {}

Status SetAside::add(bool appends, uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return {};
  const std::string name = name_ + (appends ? ".appended" : ".written");
  if (!made_.contains(name)) {
    AHEAD_TRY(make_folder(folder_));
    AHEAD_TRY(assign(made_[name], open_file(name, O_WRONLY | O_CREAT | O_TRUNC)));
  }
  if (!appends && lseek(made_[name].get(), off_t(offset), SEEK_SET) < 0) return system_error(name);
  return write_all(made_[name].get(), bytes);
}

Result<std::vector<std::string>> SetAside::finish(std::string_view why) {
  std::vector<std::string> names;
  for (const auto& [name, file] : made_) {
    AHEAD_TRY(sync_path(name));
    log_warning("writes to inode ", uint64_t(ino_),
                " may not be saved, and cannot be sent now: ", why, ". They are in ", name);
    names.push_back(name);
  }
  if (!names.empty()) AHEAD_TRY(sync_path(folder_));
  return names;
}

}  // namespace ahead::client::mount
