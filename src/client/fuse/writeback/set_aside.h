// Writes that had returned and cannot be sent, as plain files in the client's folder, for their
// user to compare and put back.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/fd.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// Of one file. Each write lies at its own offset in the sparse file "`name`.written". Appends
// follow each other in "`name`.appended".
class SetAside {
 public:
  // `run` is a folder of the spool, and `serial` that of one of its files.
  SetAside(Ino ino, const std::string& run, uint64_t serial);

  Status add(bool appends, uint64_t offset, std::string_view bytes);
  // Makes them durable, warns with that reason, and returns their paths.
  Result<std::vector<std::string>> finish(std::string_view why);

 private:
  const Ino ino_;
  const std::string folder_, name_;
  std::map<std::string, Fd> made_;
};

}  // namespace ahead::client::mount
