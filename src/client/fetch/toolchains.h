// Prefetches for the first use of a tool that is installed on the share, such as a compiler, a JDK
// or a conda environment. That is one process reading a few hundred files out of tens of thousands,
// each only once it has the last, so the link would be idle nearly all the time.
//
// A toolchain is the directory above a `bin` from which a program has been read. Each miss below it
// buys what the link carries in a round trip: first the names that are lacking, and then the files
// nearest to the miss that have a suffix which has been missed. Python so gets `.pyc` files and not
// their sources. See journal/first-use-of-a-toolchain.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "client/fetch/fetcher.h"

namespace ahead::client {

class Toolchains {
 public:
  Toolchains(Fetcher& fetcher, const Identity& user)
      : fetcher_(fetcher), index_(fetcher.cache().index()), user_(user) {}

  void note_read(const Inode& file);
  bool has(Ino ino) const { return top_of(ino) != Ino::none; }
  // Of a file's content or a directory's names, once that has been asked for.
  void missed(Ino ino);

 private:
  struct Toolchain {
    std::set<std::string, std::less<>> suffixes;
    absl::flat_hash_set<Ino> surveyed;  // directories whose names have been asked for
    int64_t name_credit = 0;
    int64_t credit = 0;
    Ino latest{};  // the directory of the latest miss
  };
  struct Search;

  Ino top_of(Ino ino) const;
  void pump(Ino top);
  void search(Toolchain& toolchain, Ino folder, Ino except, Search& found) const;
  void fetch_files(Ino top, std::span<const Inode> files);

  Fetcher& fetcher_;
  Index& index_;
  const Identity& user_;
  absl::flat_hash_map<Ino, Toolchain> toolchains_;
  uint64_t bytes_in_flight_ = 0;
};

}  // namespace ahead::client
