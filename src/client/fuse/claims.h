#pragma once

#include <mutex>
#include <string>
#include <unordered_map>

#include <memory>
#include "base/fd.h"
#include "fs/claims.h"

namespace ahead::client::mount {

// Tells jobs which files are open on the mount in a way that lets them be mapped for writing.
class Claims {
 public:
  explicit Claims(const std::string& index_path);

  class Claim {
   public:
    Claim(Claims& claims, Ino ino) : claims_(claims), ino_(ino) {}
    Claim(const Claim&) = delete;
    ~Claim() { claims_.remove(ino_); }

   private:
    Claims& claims_;
    Ino ino_;
  };

  Result<std::unique_ptr<Claim>> add(Ino ino);
  // Once claimed, the file is borrowed no more, and the job that has it gives it back.
  bool is_borrowed(Ino ino) const;

 private:
  void remove(Ino ino);

  Result<Fd> index_;
  std::mutex mutex_;
  std::unordered_map<Ino, uint32_t> counts_;
};

}  // namespace ahead::client::mount
