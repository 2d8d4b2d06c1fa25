// What arrives on a connection: however it is split, the same messages or the same refusal.
#include <vector>

#include "wire/net/frames.h"

namespace ahead {
namespace {

struct Received {
  std::vector<std::string> messages;
  bool refused = false;

  bool operator==(const Received&) const = default;
};

Received receive(std::string_view wire, size_t piece_size) {
  FrameReader reader;
  Received received;
  for (size_t at = 0; at < wire.size(); at += piece_size) {
    for (std::string_view piece = wire.substr(at, piece_size); !piece.empty();) {
      auto message = reader.take(piece);
      received.refused = !message;
      if (received.refused) return received;
      if (*message) received.messages.push_back(std::move(**message));
    }
  }
  return received;
}

std::string framed(std::string_view message) {
  FrameWriter writer;
  writer.push(std::string(message), Lane::bulk);
  std::string wire;
  for (std::string record; writer.queued_bytes() > 0; record.clear()) {
    writer.fill(record);
    wire += record;
  }
  return wire;
}

void fuzz(std::string_view input) {
  AHEAD_CHECK(receive(input, 1) == receive(input, kRecordBytes));
  std::string wire = framed(input);
  AHEAD_CHECK(receive(wire, 7) == Received{{std::string(input)}});
  if (input.size() < 2) return;
  // Random bytes would never get far into the decompressor.
  wire[static_cast<uint8_t>(input[0]) % wire.size()] ^= input[1];
  receive(wire, kRecordBytes);
}

}  // namespace
}  // namespace ahead

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  ahead::fuzz({bytes, size});
  return 0;
}
