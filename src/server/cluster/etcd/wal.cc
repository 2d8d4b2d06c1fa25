#include "server/cluster/etcd/wal.h"

#include <array>
#include <fstream>

#include "base/limits.h"

namespace ahead::server::etcd {
namespace {

namespace api = etcdserverpb;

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

}  // namespace

Status read_wal_file(const std::string& path,
                     const std::function<void(const api::WalRecord&)>& take) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return system_error(path);
  api::WalRecord record;
  for (uint32_t crc = 0; read_record(file, record); take(record)) {
    crc = record.type() == record.CRC ? record.crc() : extend_crc(crc, record.data());
    if (crc != record.crc()) break;
  }
  return file.bad() ? Error{EIO, "cannot read " + path} : Status();
}

}  // namespace ahead::server::etcd
