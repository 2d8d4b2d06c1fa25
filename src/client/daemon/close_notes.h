// The closes that this client still owes to the servers, kept in a file for the next daemon.
//
// The file is a list of ClosedFile records, of which a file's last counts. It is not synced, so it
// outlasts the daemon and not always the machine. A stale record does no harm, since the servers
// ignore a close unless the file still has the content that it names.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "wire/protocol/messages.h"

namespace ahead::client {

// For one thread. A note with no time is of a file that jobs have written, and may still have open.
class CloseNotes {
 public:
  // Takes over what an earlier daemon has left at `path`.
  void open(std::string path);
  const absl::flat_hash_map<Ino, ClosedFile>& all() const { return notes_; }

  void put(const ClosedFile& note);
  void erase(Ino file);
  bool has_unwritten() const { return !unwritten_.empty(); }
  void write();

 private:
  Status append();
  Status rewrite();

  std::string path_;
  absl::flat_hash_map<Ino, ClosedFile> notes_;
  std::vector<ClosedFile> unwritten_;
  size_t records_ = 0;       // in the file
  bool has_failed_ = false;  // so the file may end in a part of a record
};

}  // namespace ahead::client
