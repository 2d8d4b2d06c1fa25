// Where held output goes: terminals, sockets and local files. The supervisor keeps a descriptor for
// each until its output has left. The job sees its own held writes to local files, and their names.
#pragma once

#include <optional>
#include "run/state/body.h"
#include "run/state/writer_stamp.h"

namespace ahead::run {

struct Output;

struct FileId {
  uint64_t device = 0;
  uint64_t inode = 0;

  static FileId of(const struct stat& status) { return {status.st_dev, status.st_ino}; }
  Key key() const { return mix(device, inode); }
  bool operator==(const FileId&) const = default;
};

// A file's held mode and access time. Each counts while its position has not been released.
struct HeldAttributes {
  mode_t mode = 0;
  Position mode_at = 0;
  Time atime = 0;
  Position atime_at = 0;
};

// What follows an Output that sets attributes.
struct AttributeChange {
  std::optional<mode_t> mode;
  std::optional<Time> atime, mtime;
  HeldAttributes before;
};

struct Sink {
  enum class Kind : uint8_t {
    stream,  // written where the kernel's offset is, and not read back
    file,    // written at offsets
  };

  Entry<Sink> entry;
  Link<Sink> link;
  FileId id;
  Kind kind{};
  // A process changed the file itself as another began to hold writes for it. Nobody uses what the
  // job knows of it any more.
  bool outdated = false;
  bool is_standard = false;  // the job's standard output or error
  int fd = -1;               // the supervisor's, once it has arrived
  Position last_use = 0;
  Position created_at = 0;
  uint64_t held_bytes = 0;
  uint64_t open_bytes = 0;  // of those, about how many are in flight in the open batch
  struct stat status {};    // as the job sees it
  HeldAttributes attributes;
  uint64_t saved_size = 0;  // of a stream, the kernel's offset
  Body body;
  WriterStamp stamp;
};

// A local name whose creation or removal is held. A created file is an O_TMPFILE until then.
struct LocalName {
  Entry<LocalName> entry;
  Link<LocalName> link;
  FileId folder;
  Sink* file = nullptr;  // null if removed
  Position at = 0;
  Time time = 0;
  uint8_t length = 0;
  WriterStamp stamp;

  std::string_view text() const { return {reinterpret_cast<const char*>(this + 1), length}; }
};

// A held removal, as the file that loses the name sees it.
struct Removal {
  Entry<Removal> entry;
  FileId file;
  bool of_only_name = false;
  WriterStamp stamp;
};

class Sinks {
 public:
  bool might_have(FileId id) const { return sinks_.might_have(id.key()); }
  // By the name alone, so that most paths are ruled out without finding their folder.
  bool might_have_name(std::string_view text) const { return names_.might_have(hash_text(text)); }
  bool might_have_removal(FileId id) const { return removals_.might_have(id.key()); }
  bool might_have_names_in(FileId folder) const { return folders_[slot_of(folder)] > 0; }
  Sink* find(FileId id) const REQUIRES_JOB_LOCK;
  Removal* find_removal(FileId id) const REQUIRES_JOB_LOCK;
  LocalName* find(FileId folder, std::string_view text) const REQUIRES_JOB_LOCK;
  // The last held creation or removal in a folder that is `wanted`, or null.
  LocalName* last_name_in(FileId folder, auto wanted) const {
    LocalName* last = nullptr;
    for (LocalName& name : all_names_) {
      if (name.folder == folder && (!last || name.at > last->at) && wanted(name)) last = &name;
    }
    return last;
  }

  uint64_t held_bytes() const;
  bool is_half_full() const { return count_ >= kMaxSinks / 2; }

  // Sends `fd` to the supervisor. Null if there is no room just now.
  Sink* open(int fd, FileId id, Sink::Kind kind) REQUIRES_JOB_LOCK;
  void apply(Output& output);
  void take_back(Output& output) REQUIRES_JOB_LOCK;
  void name(Output& output, FileId folder, std::string_view text) REQUIRES_JOB_LOCK;
  void note_removal(Output& output, const struct stat& file) REQUIRES_JOB_LOCK;
  void undo_naming(const Output& output) REQUIRES_JOB_LOCK;

  // The output has left.
  void retire(Output& output) REQUIRES_JOB_LOCK;
  // Frees what nothing is held for up to `released`, and calls `close` with each sink.
  void sweep(Position released, auto close) REQUIRES_JOB_LOCK {
    for (LocalName& name : all_names_) {
      if (name.at <= released) drop(name);
    }
    for (Sink& sink : all_) {
      if (sink.last_use > released || sink.fd < 0) continue;
      close(sink);
      drop(sink);
    }
  }

  EventCount arrivals;
  // Rises just before a file or name is forgotten, after which only the kernel knows what was held.
  std::atomic<uint64_t> files_dropped;

 private:
  static constexpr size_t kFolderSlots = 128;

  static size_t slot_of(FileId folder) { return folder.key() % kFolderSlots; }
  void drop(LocalName& name) REQUIRES_JOB_LOCK;
  void drop(Sink& sink) REQUIRES_JOB_LOCK;
  void drop(Removal& removal) REQUIRES_JOB_LOCK;

  List<Sink> all_;
  List<LocalName> all_names_;
  uint32_t count_;
  std::atomic<uint32_t> folders_[kFolderSlots];  // how many names each has
  Table<Sink> sinks_;
  Table<LocalName> names_;
  Table<Removal> removals_;
};

}  // namespace ahead::run
