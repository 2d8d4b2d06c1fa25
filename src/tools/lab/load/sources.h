#pragma once

#include <random>

#include "client/link/direct_link.h"
#include "tools/lab/load/plan.h"

namespace ahead::tools::lab {

// The files of one volume that simulated builds look at, new for each run. Everything about one
// follows from its number, so a client knows the right answers without holding them.
class Sources {
 public:
  static constexpr Version kContentVersion = 1;
  static constexpr uint64_t kFanOut = 100;  // files in a folder, and folders in a group

  struct File {
    Ino folder{};
    std::string name;
    Ino ino{};
  };

  static Result<Sources> create(client::DirectLink& link, const LoadPlan& plan,
                                const std::string& volume, uint32_t mode = 0644);

  static std::string content(const File& file);
  // By Zipf's law.
  File pick(std::mt19937_64& random) const;
  Ino folder(uint64_t number) const { return ino(4 + folders() + number); }
  File file(uint64_t number) const;
  Ino outputs() const { return ino(1); }  // anyone may write here
  Ino includes() const { return ino(2); }
  Ino header() const { return ino(3); }  // in includes()
  VolumeId volume() const { return volume_; }
  // The latest that is saved.
  std::atomic<Version>& header_version() const { return *header_version_; }

 private:
  Ino ino(uint64_t number) const;
  uint64_t folders() const { return one_folder_ ? 0 : (files_ + kFanOut - 1) / kFanOut; }
  Ino group(uint64_t number) const { return ino(4 + number); }

  VolumeId volume_{};
  std::unique_ptr<std::atomic<Version>> header_version_ = std::make_unique<std::atomic<Version>>();
  uint64_t files_ = 0;
  bool one_folder_ = false;
  std::vector<Ino> leases_;
};

// Text that compresses about as well as source code does.
std::string make_text(std::mt19937_64& random, size_t size);

}  // namespace ahead::tools::lab
