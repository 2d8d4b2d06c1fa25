// Which of a process's private pages differ from those of the clone that it made last.
#pragma once

#include "runtime/core/program.h"
#include "runtime/cradle/digest.h"

namespace ahead {

inline constexpr size_t kPageBytes = 4096;

struct PageRun {
  char* start;
  uint32_t pages;
  bool has_bytes;  // if not, they are as a new mapping has them

  size_t bytes() const { return pages * kPageBytes; }
};

class Pages {
 public:
  // Adds the layout of memory to the digest. False if it is too large.
  bool read_layout(Digest& digest);
  // False if that cannot be told, or more than `most_bytes` differ.
  bool find_changes(size_t most_bytes);

  void forget_changes() { run_count_ = changed_bytes_ = 0; }

  std::span<const PageRun> changes() const { return {runs_, run_count_}; }
  size_t changed_bytes() const { return changed_bytes_; }

 private:
  struct Mapping {
    char* start;
    uint32_t pages;
    bool readable, writable;
  };

  bool add_mapping(std::string_view line);
  bool add_page(const Mapping& mapping, char* page, uint64_t entry);

  size_t mapping_count_ = 0;
  size_t run_count_ = 0;
  size_t changed_bytes_ = 0;
  size_t all_pages_ = 0;
  Mapping mappings_[256];
  PageRun runs_[1024];
};

}  // namespace ahead
