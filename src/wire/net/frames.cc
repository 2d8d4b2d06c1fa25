#include "wire/net/frames.h"

#include <cerrno>
#include <utility>

namespace ahead::inline wire {

void FrameWriter::push(Message message, Lane lane) {
  queued_bytes_ += kFrameHeaderBytes + message.payload().size();
  lanes_[static_cast<size_t>(lane)].messages.push_back(std::move(message));
}

void FrameWriter::fill(std::string& out) {
  while (queued_bytes_ > 0 && out.size() + kFrameHeaderBytes < kRecordBytes) {
    const bool bulk = lanes_[static_cast<size_t>(Lane::urgent)].messages.empty();
    Queue& queue = lanes_[bulk];
    const Message& message = queue.messages.front();
    const std::string_view rest = std::string_view(message.payload()).substr(queue.sent);
    const std::string_view body = rest.substr(0, kRecordBytes - kFrameHeaderBytes - out.size());
    const bool last = body.size() == rest.size();

    out += static_cast<char>(body.size() & 0xff);
    out += static_cast<char>(body.size() >> 8);
    out += static_cast<char>((bulk ? FrameFlags::kBulk : 0) | (last ? FrameFlags::kLast : 0) |
                             (message.compressed() ? FrameFlags::kCompressed : 0));
    out += body;

    queued_bytes_ -= body.size() + (last ? kFrameHeaderBytes : 0);
    queue.sent = last ? 0 : queue.sent + body.size();
    if (last) queue.messages.pop_front();
  }
}

// It asks in steps of the small size, and not for each frame. A small message passes even while a
// large one on the other lane is half received.
bool FrameReader::reserve(size_t bytes, const MayHold& may_hold) {
  if (!may_hold || bytes <= reserved_ + kSmallMessageBytes) return true;
  held_back_ = !may_hold(bytes);
  if (!held_back_) reserved_ = bytes;
  return !held_back_;
}

void FrameReader::release(const MayHold& may_hold) {
  if (reserved_ <= partial_bytes()) return;
  reserved_ = partial_bytes();
  may_hold(reserved_);
}

Result<std::optional<std::string>> FrameReader::take(std::string_view& input,
                                                     const MayHold& may_hold) {
  held_back_ = false;
  while (true) {
    for (; header_filled_ < header_.size() && !input.empty(); input.remove_prefix(1)) {
      header_[header_filled_++] = input.front();
    }
    if (header_filled_ < header_.size()) break;

    const size_t length = header_[0] | header_[1] << 8;
    const uint8_t flags = header_[2];
    if (flags > FrameFlags::kAll) return Error{EPROTO, "a frame is malformed"};
    std::string& payload = partial_[flags & FrameFlags::kBulk];
    const std::string_view piece = input.substr(0, length - body_filled_);
    if (payload.size() + piece.size() > kMaxMessageBytes) {
      return Error{EPROTO, "a message is too large"};
    }
    if (!reserve(partial_bytes() + piece.size(), may_hold)) break;
    // A stream of large messages would be copied again and again as each grew. Where memory is
    // budgeted, a peer gets none before it has sent the bytes.
    if (!may_hold && payload.size() >= kRecordBytes && payload.capacity() < last_large_)
      payload.reserve(last_large_);
    payload += piece;
    input.remove_prefix(piece.size());
    body_filled_ += piece.size();
    if (body_filled_ < length) break;

    constexpr uint8_t kCompressedEnd = FrameFlags::kLast | FrameFlags::kCompressed;
    if (may_hold && (flags & kCompressedEnd) == kCompressedEnd &&
        !reserve(partial_bytes() + decompressed_size(payload), may_hold)) {
      break;
    }

    header_filled_ = body_filled_ = 0;
    if (!(flags & FrameFlags::kLast)) continue;
    std::string whole = std::exchange(payload, {});
    if (whole.size() > kRecordBytes) last_large_ = whole.size();
    release(may_hold);
    if (!(flags & FrameFlags::kCompressed)) return std::optional(std::move(whole));
    auto bytes = decompress_payload(whole);
    AHEAD_TRY(bytes);
    return std::optional(std::move(*bytes));
  }
  return std::optional<std::string>();
}

}  // namespace ahead::inline wire
