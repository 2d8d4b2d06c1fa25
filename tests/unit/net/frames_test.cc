#include "wire/net/frames.h"

#include <gtest/gtest.h>
#include <zstd.h>

namespace ahead {
namespace {

std::string frame(uint8_t flags, std::string_view body) {
  std::string bytes = {static_cast<char>(body.size()), static_cast<char>(body.size() >> 8),
                       static_cast<char>(flags)};
  return bytes.append(body);
}

bool refused(std::string_view input) { return !FrameReader().take(input); }

TEST(Frames, SurviveArrivingAByteAtATime) {
  FrameWriter writer;
  writer.push(std::string(1000, 'b'), Lane::bulk);
  writer.push(std::string("urgent"), Lane::urgent);
  std::string wire;
  writer.fill(wire);
  EXPECT_EQ(writer.queued_bytes(), 0);

  FrameReader reader;
  std::vector<std::string> messages;
  for (const char& byte : wire) {
    std::string_view input(&byte, 1);
    if (auto message = *reader.take(input)) messages.push_back(*message);
  }
  EXPECT_EQ(messages, (std::vector<std::string>{"urgent", std::string(1000, 'b')}));
}

TEST(Frames, ALargeMessageIsCompressedInPieces) {
  std::string text;
  while (text.size() < 3 * kMiB) text += std::to_string(text.size());
  const Message message(text);
  ASSERT_TRUE(message.compressed());
  const std::string& payload = message.payload();
  EXPECT_TRUE(*decompress_payload(payload) == text);
  EXPECT_FALSE(decompress_payload(payload.substr(0, payload.size() - 1)));
  EXPECT_FALSE(decompress_payload(payload + "x"));
  const std::string half = Message(std::string(kMaxMessageBytes / 2 + 1, 'x')).payload();
  EXPECT_FALSE(decompress_payload(half + half));
}

TEST(Frames, UnknownFlagsAreRefused) { EXPECT_TRUE(refused(frame(0x82, "x"))); }

TEST(Frames, AnEndlessMessageIsRefused) {
  std::string wire;
  while (wire.size() < kMaxMessageBytes + kMiB) wire += frame(0, std::string(60000, 'x'));
  EXPECT_TRUE(refused(wire));
}

TEST(Frames, ACompressionBombIsRefused) {
  const std::string huge(kMaxMessageBytes + 1, 'x');
  std::string bomb(10000, '\0');
  bomb.resize(ZSTD_compress(bomb.data(), bomb.size(), huge.data(), huge.size(), 1));
  EXPECT_TRUE(refused(frame(FrameFlags::kLast | FrameFlags::kCompressed, bomb)));
  EXPECT_TRUE(refused(frame(FrameFlags::kLast | FrameFlags::kCompressed, "not zstd")));
}

}  // namespace
}  // namespace ahead
