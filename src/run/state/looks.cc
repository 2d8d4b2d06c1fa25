#include "run/state/looks.h"

#include <tuple>

#include "run/state/job.h"

namespace ahead::run {
namespace {

// Most processes only load a few libraries. A compiler makes hundreds of looks.
constexpr size_t kFirstBlockBytes = 4 * kKiB, kLaterBlockBytes = 16 * kKiB;

void raise(std::atomic<Position>& position, Position to) {
  for (Position known = position; known < to;) {
    if (position.compare_exchange_weak(known, to)) return;
  }
}

}  // namespace

Look Look::of(const struct stat& status, uint8_t parts) {
  return {.id = FileId::of(status),
          .size = status.st_size,
          .modified = to_time(status.st_mtim),
          .changed = to_time(status.st_ctim),
          .mode = status.st_mode,
          .uid = status.st_uid,
          .gid = status.st_gid,
          .parts = parts};
}

Look Look::of_text(const char* path) {
  const long fd = sys(SYS_open, path, O_RDONLY | O_CLOEXEC);
  Key digest = 0;
  long got = fd;
  for (char piece[512]; fd >= 0 && (got = sys(SYS_read, fd, piece, sizeof piece)) > 0;)
    digest = key_of(Ino{digest}, std::string_view(piece, got));
  if (fd >= 0) sys(SYS_close, fd);
  return {.size = static_cast<off_t>(digest), .parts = got < 0 ? kUnrepeatable : kText};
}

bool Look::is_borne_out_by(const Look& now) const {
  if (parts & kUnrepeatable || error != now.error) return false;
  if (error != 0) return true;
  if (parts & kText) return now.parts & kText && size == now.size;
  return id == now.id && (mode & S_IFMT) == (now.mode & S_IFMT) &&
         (!(parts & kAccess) || std::tie(mode, uid, gid) == std::tie(now.mode, now.uid, now.gid)) &&
         (!(parts & kContent) || (size == now.size && modified == now.modified)) &&
         (!(parts & kSize) || size == now.size) && (!(parts & kChanged) || changed == now.changed);
}

bool LookBlock::try_to_add(const Look& look, std::string_view path) {
  const uint32_t start = used.load(std::memory_order_relaxed);
  const size_t bytes = Look::bytes_for(path.size());
  if (start + bytes > capacity) return false;
  auto* entry = new (reinterpret_cast<char*>(this + 1) + start) Look(look);
  entry->path_length = path.copy(reinterpret_cast<char*>(entry + 1), path.size());
  first_anchor = start == 0 ? look.anchor.at : std::min(first_anchor, look.anchor.at);
  last_anchor = std::max(last_anchor, look.anchor.at);
  used = start + bytes;
  return true;
}

void Looks::make_room(Process& process, size_t path_length) {
  const size_t needed = Look::bytes_for(path_length);
  LookBlock* const old = process.looks;
  if (old && old->last_anchor <= job().journal.confirmed) old->used = 0;
  if (old && old->used + needed <= old->capacity) return;
  if (old) filling_.remove(*old);
  if (old && old->used == 0) {
    destroy(*old);
  } else if (old) {
    full_.push(*old);
    full_bytes_ += old->capacity;
  }
  const bool is_small = !old && sizeof(LookBlock) + needed <= kFirstBlockBytes;
  const size_t capacity = (is_small ? kFirstBlockBytes : kLaterBlockBytes) - sizeof(LookBlock);
  AHEAD_CHECK(needed <= capacity);
  process.looks = &job().bulk.make<LookBlock>(capacity);
  process.looks->capacity = capacity;
  filling_.push(*process.looks);
}

void Looks::destroy(LookBlock& block) { job().bulk.destroy(block, block.capacity); }

void Looks::free_block_of(Process& process) {
  if (!process.looks) return;
  filling_.remove(*process.looks);
  destroy(*std::exchange(process.looks, nullptr));
}

void Looks::free_confirmed() {
  for (LookBlock& block : full_) {
    if (block.last_anchor > job().journal.confirmed) continue;
    full_.remove(block);
    full_bytes_ -= block.capacity;
    destroy(block);
  }
}

void Looks::note_look(Position journal_tail) { raise(last_look, journal_tail); }

void SiblingsMarks::note_look(Key key, Position anchor) { raise(looks_[key % kSlots], anchor); }

void Looks::date_open_batch() {
  open_date = dates_batches ? sequencer_clock.earliest(read_clock()) : Date{};
  recent_time = read_clock(CLOCK_REALTIME);
}

}  // namespace ahead::run
