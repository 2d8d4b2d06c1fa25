// When each fact of the share was last read, and by which stream. This is the "timestamp cache" of
// databases that order transactions by time, and timestamps.h says what it is for.
//
// The table has a fixed size, so it forgets, and it knows facts only by a hash. Both errors go one
// way: last_read() may answer with a later time than the true one, and never with an earlier one.
#pragma once

#include <memory>
#include <vector>

#include "wire/protocol/batch.h"

namespace ahead::server {

class ReadTimes {
 public:
  // A hash of an inode's number, or of a name and its folder.
  enum class Fact : uint64_t {};
  static Fact fact_of(Ino ino, std::string_view name = {});

  // Everything counts as having been read at `start`. `buckets` is a power of two.
  ReadTimes(size_t buckets, Time start);
  // All of the table is going to be used, so it may as well be in huge pages.
  void expect_crowd();

  // The note takes effect at the next flush(), by which time its bucket has come from memory.
  void note(Fact fact, StreamId reader, Time at);
  void flush();
  // The last time at which any stream other than `except` may have read the fact.
  Time last_read(Fact fact, StreamId except) const;

 private:
  // A stream reads a file just before it writes it. So that this does not hide a colleague's
  // earlier read, an entry also keeps the last read by anybody but its latest reader.
  struct Entry {
    void add(StreamId by, Time at);
    Time last_read(StreamId except) const;

    Time latest;
    StreamId reader;
    uint32_t others_before;  // in microseconds before `latest`, rounded down
    uint32_t tag;            // the upper half of the fact
  };
  struct Bucket {
    Entry entries[4];
    Entry evicted;  // stands for every fact that has no entry
    char padding[8];
  };
  struct Note {
    Fact fact;
    StreamId reader;
    Time at;
  };

  Bucket& bucket_of(Fact fact) const { return buckets_[static_cast<uint64_t>(fact) & mask_]; }
  Bucket& touch(Fact fact) const;

  const Time start_;
  const size_t mask_;
  std::shared_ptr<Bucket[]> buckets_;
  std::vector<Note> notes_;
};

}  // namespace ahead::server
