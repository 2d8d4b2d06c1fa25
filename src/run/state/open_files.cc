#include "run/state/open_files.h"

#include <bit>

#include "run/state/job.h"

namespace ahead::run {

void FileList::reset(size_t capacity) {
  count_ = 0;
  if (capacity > 0) capacity = std::bit_ceil(std::max<size_t>(capacity, 16));
  if (capacity == capacity_) return;
  if (inos_) job().heap.free(inos_, capacity_ * sizeof(Ino));
  inos_ = capacity > 0 ? static_cast<Ino*>(job().heap.allocate(capacity * sizeof(Ino))) : nullptr;
  capacity_ = capacity;
}

void FileList::add(Ino file) {
  AHEAD_CHECK(count_ < capacity_);
  if (file != Ino::none) inos_[count_++] = file;
}

}  // namespace ahead::run
