// Messages travel in frames: a 16-bit little-endian length, a byte of flags, and that much of one
// message's payload. Frames of the two lanes interleave.
#pragma once

#include <array>
#include <functional>
#include <list>
#include <optional>

#include "base/limits.h"
#include "wire/net/message.h"

namespace ahead::inline wire {

struct FrameFlags {
  static constexpr uint8_t kBulk = 1, kLast = 2, kCompressed = 4, kAll = 7;
};
inline constexpr size_t kFrameHeaderBytes = 3;
inline constexpr size_t kRecordBytes = 16 * kKiB;  // the most that one TLS record holds

class FrameWriter {
 public:
  void push(Message message, Lane lane);
  // Appends frames, urgent ones first, until `out` is about kRecordBytes long.
  void fill(std::string& out);

  // Payloads and a header for each; 0 exactly when nothing is queued.
  size_t queued_bytes() const { return queued_bytes_; }

 private:
  struct Queue {
    std::list<Message> messages;
    size_t sent = 0;  // of the first
  };

  std::array<Queue, 2> lanes_;
  size_t queued_bytes_ = 0;
};

class FrameReader {
 public:
  using MayHold = std::function<bool(size_t bytes)>;  // as in Connection::Handlers

  // Consumes `input` up to the end of the next message; all of it if it completes none, unless
  // `may_hold` says no.
  Result<std::optional<std::string>> take(std::string_view& input, const MayHold& may_hold = {});
  // Whether `may_hold` stopped the last call. The next may yield a message even without input.
  bool is_held_back() const { return held_back_; }

 private:
  size_t partial_bytes() const { return partial_[0].size() + partial_[1].size(); }
  bool reserve(size_t bytes, const MayHold& may_hold);
  void release(const MayHold& may_hold);

  size_t reserved_ = 0;  // the most that `may_hold` has agreed to
  bool held_back_ = false;
  std::array<uint8_t, kFrameHeaderBytes> header_{};
  size_t header_filled_ = 0;
  size_t body_filled_ = 0;
  std::array<std::string, 2> partial_;  // by lane
  size_t last_large_ = 0;               // the size of the last message that was not small
};

}  // namespace ahead::inline wire
