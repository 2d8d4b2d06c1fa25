#include "wire/net/plain_socket.h"

#include <asio/post.hpp>
#include <asio/write.hpp>

#include "base/fd.h"
#include "base/limits.h"

namespace ahead::inline wire {
namespace {

constexpr size_t kReadBytes = 64 * kKiB;
// One user may have thousands of such sockets, so an idle one keeps only this much.
constexpr size_t kAdmittedReadBytes = 4 * kKiB;

}  // namespace

void PlainSocket::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  deliver();
}

void PlainSocket::deliver() {
  uint32_t length = 0;
  while (filled_ - taken_ >= sizeof length) {
    std::memcpy(&length, &in_[taken_], sizeof length);
    if (length > kMaxMessageBytes) return finish();
    is_admitted_ = is_admitted_ || !handlers_.admit || handlers_.admit(length);
    if (!is_admitted_) {
      if (!socket_.is_open()) return finish();
      is_paused_ = true;
      watch_for_hang_up();
      return make_room(filled_ - taken_);
    }
    if (filled_ - taken_ - sizeof length < length) break;
    const std::string_view message(&in_[taken_ + sizeof length], length);
    taken_ += sizeof length + length;
    is_admitted_ = false;
    if (!handlers_.on_message(message)) return finish();
  }
  // Unless somebody answers for the memory, a mere length must not be enough to take it.
  const size_t have = filled_ - taken_;
  make_room(handlers_.admit ? (is_admitted_ ? length : 0) + kAdmittedReadBytes : have + kReadBytes);
  socket_.async_read_some(asio::buffer(in_) + filled_,
                          [this, self = shared_from_this()](std::error_code error, size_t got) {
                            filled_ += got;
                            if (error) return finish();
                            deliver();
                          });
}

void PlainSocket::watch_for_hang_up() {
  if (std::exchange(is_watching_, true)) return;
  socket_.async_wait(Socket::wait_error, [this, self = shared_from_this()](std::error_code) {
    is_watching_ = false;
    resume();
    if (std::exchange(is_paused_, false)) finish();
  });
}

// Keeps what has not been taken, which must fit.
void PlainSocket::make_room(size_t bytes) {
  if (taken_ > 0) std::memmove(in_.data(), in_.data() + taken_, filled_ -= taken_);
  taken_ = 0;
  if (!handlers_.admit) {
    if (in_.size() < bytes) in_.resize(bytes + filled_);
  } else if (in_.size() != bytes) {
    in_.resize(bytes);
    in_.shrink_to_fit();
  }
}

void PlainSocket::resume() {
  const auto self = shared_from_this();
  if (std::exchange(is_paused_, false)) deliver();
}

void PlainSocket::close() {
  std::error_code ignored;
  socket_.close(ignored);
  std::string().swap(out_);
  // No read is under way that would fail.
  if (is_paused_)
    asio::post(socket_.get_executor(), [self = shared_from_this()] { self->resume(); });
}

void PlainSocket::finish() {
  close();
  std::exchange(handlers_, {}).on_close();
}

void PlainSocket::send(std::string_view message) {
  if (!socket_.is_open()) return;
  const uint32_t length = message.size();
  out_.append(reinterpret_cast<const char*>(&length), sizeof length).append(message);
  if (writing_.empty()) write();
}

bool PlainSocket::send_descriptor(int fd) {
  constexpr char kNoLength[sizeof(uint32_t)] = {};
  return unsent_bytes() == 0 &&
         send_with_descriptor(socket_.native_handle(), {kNoLength, sizeof kNoLength}, fd,
                              MSG_DONTWAIT) == sizeof kNoLength;
}

void PlainSocket::write() {
  std::swap(out_, writing_);
  asio::async_write(socket_, asio::buffer(writing_),
                    [this, self = shared_from_this()](std::error_code error, size_t) {
                      writing_.clear();
                      if (error) std::string().swap(out_);
                      if (handlers_.admit) writing_.shrink_to_fit();
                      if (!out_.empty()) write();
                      if (handlers_.on_sent) handlers_.on_sent();
                    });
}

}  // namespace ahead::inline wire
