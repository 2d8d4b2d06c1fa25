// Copies in huge pages of the large installed programs that a job keeps starting.
//
// Each run of gcc's cc1 faults in thousands of small pages of its 32 MiB, misses them in the TLB,
// and unmaps them again. From huge pages a small compile takes 15% less time. The copies lie in the
// job's memory file, beyond the part that every process maps: see run/runtime/mm/code_copies.h.
#pragma once

#include "run/state/local_disk.h"

namespace ahead::run {

// A part of a file, as it was at one time.
struct CodeSource {
  FileId file;
  Time changed;
  uint64_t offset, length;

  bool operator==(const CodeSource&) const = default;
};

struct CodeCopy {
  enum class State : uint8_t { unused, counting, being_made, ready, refused };
  static constexpr uint64_t kRoom = 128 * kMiB;

  uint64_t bytes() const { return (skew + source.length + kHugePage - 1) / kHugePage * kHugePage; }

  State state;
  bool takes_memory;
  uint32_t loads;
  CodeSource source;
  uint64_t skew;  // where in a huge page it is mapped
  Time last_loaded;
};

class CodeCopies {
 public:
  using Set = uint32_t;  // a bit for each copy
  static constexpr size_t kCount = 32;

  // Counts a load, and adds the copy to what the process uses. Null if the table is full.
  CodeCopy* note_load(const CodeSource& source, uint64_t skew, Time now,
                      Set& used) REQUIRES_JOB_LOCK;
  // True for the one process that is to make it.
  bool claim(CodeCopy& copy) REQUIRES_JOB_LOCK;
  void refuse(Set copies) REQUIRES_JOB_LOCK;
  // Frees those that nobody uses or has loaded lately. A shell may last for weeks.
  void drop_idle(Time now) REQUIRES_JOB_LOCK;

  // Both go by offsets in the job's memory file.
  uint64_t start_of(const CodeCopy& copy) const;
  const CodeCopy* find_at(uint64_t offset) const;

 private:
  Set bit_for(const CodeCopy& copy) const { return Set{1} << (&copy - each_); }

  CodeCopy each_[kCount];
};

}  // namespace ahead::run
