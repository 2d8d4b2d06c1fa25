#pragma once

#include <unistd.h>

#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace ahead::inline base {

// Owns a file descriptor.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int number) : number_(number) {}
  Fd(Fd&& other) noexcept : number_(other.release()) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Fd() {
    if (number_ >= 0) ::close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

// While this is set, opening a file or folder waits for a descriptor instead of failing for want of
// one. A server takes any failure of its disk to be fatal, and this one passes.
void set_waiting_for_descriptors(bool waits);
// After a failure with this errno. True if it has waited, and the call is to be made again.
bool has_waited_for_descriptor(int error);

// Adds O_CLOEXEC.
Result<Fd> open_file(const std::string& path, int flags, mode_t mode = 0600);
Result<std::string> read_file(const std::string& path);

// These carry on after interruptions and short transfers, and wait on a non-blocking descriptor.
Status write_all(int fd, std::string_view bytes);
Status read_exactly(int fd, std::span<char> bytes);

// Like send() and recv() on a Unix socket, but a descriptor goes along with the bytes. They return
// a count or minus an errno. `received` is -1 if none came, and otherwise closes on execve.
long send_with_descriptor(int socket, std::string_view bytes, int fd, int flags);
long receive_with_descriptor(int socket, std::span<char> bytes, int& received, int flags);

}  // namespace ahead::inline base
