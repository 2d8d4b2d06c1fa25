#include "server/cluster/etcd/tip.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "base/durable.h"
#include "base/limits.h"
#include "server/cluster/etcd/client.h"

namespace ahead::server::etcd {
namespace {

constexpr uint64_t kMaxRecordBytes = 64 * kMiB;

constexpr auto kCastagnoli = [] {
  std::array<uint32_t, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); byte++) {
    uint32_t& crc = table[byte] = byte;
    for (int bit = 0; bit < 8; bit++) crc = (crc >> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  }
  return table;
}();

uint32_t extend_crc(uint32_t crc, std::string_view bytes) {
  crc = ~crc;
  for (const uint8_t byte : bytes) crc = kCastagnoli[(crc ^ byte) & 0xff] ^ (crc >> 8);
  return ~crc;
}

// Each record follows its length, whose top byte counts the padding after it.
bool read_record(std::istream& file, api::WalRecord& record) {
  uint64_t frame = 0;
  file.read(reinterpret_cast<char*>(&frame), sizeof frame);
  const uint64_t length = frame << 8 >> 8, padding = frame >> 56 & 7;
  if (length == 0 || length > kMaxRecordBytes) return false;
  std::string bytes(length + padding, '\0');
  return file.read(bytes.data(), bytes.size()) && record.ParseFromArray(bytes.data(), length);
}

void advance(Tip& tip, const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  api::WalRecord record;
  for (uint32_t crc = 0; read_record(file, record);) {
    crc = record.type() == record.CRC ? record.crc() : extend_crc(crc, record.data());
    if (crc != record.crc()) return;
    if (api::WalEntry entry;
        record.type() == record.ENTRY && entry.ParseFromString(record.data())) {
      tip = {entry.term(), entry.index()};
    }
    if (api::WalSnapshot snapshot;
        record.type() == record.SNAPSHOT && snapshot.ParseFromString(record.data())) {
      tip = std::max(tip, Tip{snapshot.term(), snapshot.index()});
    }
  }
}

}  // namespace

Tip read_tip(const std::string& folder) {
  const std::string logs = folder + "/member/wal/";
  auto names = list_folder(logs);
  if (!names) return {};
  std::erase_if(*names, [](const std::string& name) { return !name.ends_with(".wal"); });
  std::ranges::sort(*names);
  // The newest file may have no entries yet.
  if (names->size() > 2) names->erase(names->begin(), names->end() - 2);
  Tip tip;
  for (const std::string& name : *names) advance(tip, logs + name);
  return tip;
}

}  // namespace ahead::server::etcd
