#include "wire/net/plain_socket.h"

#include <asio/write.hpp>

#include "base/fd.h"
#include "base/limits.h"

namespace ahead::inline wire {
namespace {

constexpr size_t kReadBytes = 64 * kKiB;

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
    if (filled_ - taken_ - sizeof length < length) break;
    const std::string_view message(&in_[taken_ + sizeof length], length);
    taken_ += sizeof length + length;
    if (!handlers_.on_message(message)) return finish();
  }
  if (taken_ > 0) std::memmove(in_.data(), in_.data() + taken_, filled_ -= taken_);
  taken_ = 0;
  if (in_.size() < filled_ + kReadBytes) in_.resize(2 * filled_ + kReadBytes);
  socket_.async_read_some(asio::buffer(in_) + filled_,
                          [this, self = shared_from_this()](std::error_code error, size_t got) {
                            filled_ += got;
                            if (error) return finish();
                            deliver();
                          });
}

void PlainSocket::close() {
  std::error_code ignored;
  socket_.close(ignored);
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
                      if (error) out_.clear();
                      if (!out_.empty()) write();
                      if (!error && handlers_.on_sent) handlers_.on_sent();
                    });
}

}  // namespace ahead::inline wire
