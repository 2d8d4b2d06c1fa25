#include "server/store/marks.h"

namespace ahead::server {
namespace {

// It has the order of the chunks' keys.
uint64_t mark_of(const Hash& hash) {
  uint64_t mark = 0;
  std::memcpy(&mark, hash.bytes.data(), sizeof mark);
  return __builtin_bswap64(mark);
}

}  // namespace

void Marks::add(const Hash& hash) { marks_.add(mark_of(hash)); }

bool Marks::has(const Hash& hash) {
  const uint64_t mark = mark_of(hash);
  const uint64_t* next = marks_.front();
  for (; next && *next < mark; next = marks_.front()) marks_.pop();
  return !status() || (next && *next == mark);
}

uint64_t Marks::count() {
  rewind();
  uint64_t count = 0;
  for (std::optional<uint64_t> last; marks_.front(); marks_.pop())
    count += std::exchange(last, *marks_.front()) != *marks_.front();
  return count;
}

}  // namespace ahead::server
