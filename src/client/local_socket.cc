#include "client/local_socket.h"

#include <asio/write.hpp>

namespace ahead {
namespace {

constexpr size_t kReadBytes = 64 * kKiB;

}  // namespace

void LocalSocket::start(std::function<void(ToDaemon&)> on_message, std::function<void()> on_close) {
  on_message_ = std::move(on_message);
  on_close_ = std::move(on_close);
  in_.resize(kReadBytes);
  read();
}

void LocalSocket::read() {
  socket_.async_read_some(asio::buffer(in_) + filled_,
                          [this, self = shared_from_this()](std::error_code error, size_t got) {
                            filled_ += got;
                            if (!error && deliver()) return read();
                            socket_.close(error);
                            on_message_ = {};
                            std::exchange(on_close_, {})();
                          });
}

bool LocalSocket::deliver() {
  std::string_view rest(in_.data(), filled_);
  uint32_t length = 0;
  while (rest.size() >= sizeof length) {
    std::memcpy(&length, rest.data(), sizeof length);
    if (length > kMaxMessageBytes) return false;
    if (rest.size() - sizeof length < length) break;
    auto message = decode<ToDaemon>(rest.substr(sizeof length, length));
    if (!message) return false;
    rest.remove_prefix(sizeof length + length);
    on_message_(*message);
  }
  if (rest.size() < filled_) std::memmove(in_.data(), rest.data(), filled_ = rest.size());
  in_.resize(std::max(in_.size(), length + kReadBytes));
  return true;
}

void LocalSocket::send(const ToJob& message) {
  if (!socket_.is_open()) return;
  const std::string bytes = encode(message);
  const uint32_t length = bytes.size();
  out_.append(reinterpret_cast<const char*>(&length), sizeof length).append(bytes);
  if (writing_.empty()) write();
}

void LocalSocket::write() {
  std::swap(out_, writing_);
  asio::async_write(socket_, asio::buffer(writing_),
                    [this, self = shared_from_this()](std::error_code error, size_t) {
                      writing_.clear();
                      if (error) out_.clear();
                      if (!out_.empty()) write();
                    });
}

}  // namespace ahead
