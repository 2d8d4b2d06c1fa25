#pragma once

#include "run/runtime/kernel/program.h"

namespace ahead::run {

// Nobody outside the job can tell when this new program's descriptors close.
bool holds_nothing_outside(int program_fd);

// What the kernel keeps for a process through execve, but for pending signals. Two processes can
// share a zygote if their bytes() are equal.
class KernelState {
 public:
  KernelState() {}  // leaves the room untouched

  // False if there is something that a clone made at another time could not stand in for, or if the
  // process has hundreds of descriptors.
  bool read(int program_fd);

  std::string_view bytes() const { return {bytes_, size_}; }
  Key hash() const { return hash_; }

 private:
  void add(auto... words) { (add_bytes(static_cast<uint64_t>(words)), ...); }
  void add_bytes(const auto& object) {
    if (size_ + sizeof object <= sizeof bytes_) memcpy(bytes_ + size_, &object, sizeof object);
    size_ += sizeof object;
  }
  bool add_descriptor(int fd, bool is_program);
  void add_attributes();

  Key hash_ = 0;
  size_t size_ = 0;
  char bytes_[8 * kKiB];
};

}  // namespace ahead::run
