#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"

namespace ahead::inline wire {

// Messages keep their order within a lane. An urgent one overtakes bulk ones, even one that is
// half sent.
enum class Lane : uint8_t { urgent, bulk };

// A message ready for the wire. Making one compresses it, on the calling thread, where that pays.
// Copies are cheap, so one can go to many connections.
class Message {
 public:
  // One of over kMaxMessageBytes closes the connection that it is given to.
  Message(std::string bytes);
  // For a link that is quicker than zstd, as between the servers of a group.
  static Message uncompressed(std::string bytes);

  const std::string& payload() const { return *payload_; }
  bool compressed() const { return compressed_; }
  // A connection keeps `receipt` until it has sent or dropped the message. Its end must not call
  // the connection.
  void attach(std::shared_ptr<void> receipt) { receipt_ = std::move(receipt); }

 private:
  Message() = default;

  std::shared_ptr<const std::string> payload_;
  std::shared_ptr<void> receipt_;
  bool compressed_ = false;
};

// The bytes of a compressed payload, which may come from anybody.
Result<std::string> decompress_payload(std::string_view payload);
// How many those will be; 0 if it is malformed.
size_t decompressed_size(std::string_view payload);

}  // namespace ahead::inline wire
