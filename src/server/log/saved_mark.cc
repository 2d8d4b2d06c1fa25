#include "server/log/saved_mark.h"

#include <fcntl.h>
#include <xxhash.h>

#include <cstring>

#include "base/durable.h"
#include "base/limits.h"

namespace ahead::server {
namespace {

constexpr size_t kSlots = 2, kSlotBytes = 4 * kKiB;  // a block of the disk each

struct Slot {
  explicit Slot(Position saved) : position(saved), checksum(XXH3_64bits(&saved, sizeof saved)) {}
  bool sound() const { return checksum == Slot(position).checksum; }

  Position position;
  uint64_t checksum;
};

std::string block_for(Position position) {
  const Slot slot(position);
  std::string block(kSlotBytes, '\0');
  std::memcpy(block.data(), &slot, sizeof slot);
  return block;
}

}  // namespace

Result<Position> SavedMark::read(const std::string& path) {
  Position position = 0;
  const auto bytes = read_file(path);
  if (!bytes && bytes.error().code != ENOENT) return bytes.error();
  bool sound = !bytes;
  for (size_t at = 0; bytes && at + kSlotBytes <= bytes->size(); at += kSlotBytes) {
    Slot slot(0);
    std::memcpy(&slot, bytes->data() + at, sizeof slot);
    if (!slot.sound()) continue;
    sound = true;
    position = std::max(position, slot.position);
  }
  if (!sound) return Error{EIO, path + " is damaged: see docs/operate/recovery.md"};
  return position;
}

Result<SavedMark> SavedMark::open(const std::string& path) {
  SavedMark mark;
  mark.path_ = path;
  AHEAD_TRY(assign(mark.position_, read(path)));
  AHEAD_TRY(replace_file(path, block_for(mark.position_) + block_for(mark.position_)));
  auto file = open_file(path, O_WRONLY | O_DSYNC);
  AHEAD_TRY(file);
  mark.file_ = std::move(*file);
  return mark;
}

Status SavedMark::raise(Position position) {
  if (position <= position_) return {};
  const std::string block = block_for(position);
  errno = EIO;  // for a short write
  if (::pwrite(file_.get(), block.data(), kSlotBytes, next_slot_ * kSlotBytes) != kSlotBytes) {
    return system_error(path_);
  }
  position_ = position;
  next_slot_ = (next_slot_ + 1) % kSlots;
  return {};
}

}  // namespace ahead::server
