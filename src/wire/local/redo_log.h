// What makes a guarded $TMPDIR (temp_folder.h) agree with the share after its supervisor has died.
//
// Changes to the share do not wait for those to that folder. So `mv share/x $TMPDIR` sends the
// removal while the copy is still only in the job's memory. Before it sends such a batch, the
// supervisor writes down the folder's changes that have yet to be made. If it dies, the servers say
// which batch was the last to apply, and the changes are made exactly that far.
//
// If the machine loses power, a run that waited would have lost the copy too, unless it had called
// fsync, which later changes to the share do wait for. So the log is synced only along with a file
// of $TMPDIR, lest old changes be made over that, and one of an earlier boot is not believed.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/fd.h"
#include "base/fields.h"
#include "fs/mutation.h"
#include "fs/volume.h"
#include "wire/local/temp_folder.h"
#include "wire/protocol/batch.h"

namespace ahead::inline wire {

// A Mutation that owns its strings. Its files are given by the kernel's inode numbers, which the
// supervisor keeps from being used again until the change has been made.
struct RedoChange {
  uint64_t at = 0;     // its place in the job's journal
  uint64_t after = 0;  // that of the last outside effect which it follows from
  Verb verb{};
  uint32_t flags = 0, mode = 0, uid = 0, gid = 0;
  Time time = 0, atime = 0, mtime = 0;
  uint64_t file = 0, folder = 0, to_folder = 0, offset = 0;
  std::string name, to_name, data;

  AHEAD_FIELDS(at, after, verb, flags, mode, uid, gid, time, atime, mtime, file, folder, to_folder,
               offset, name, to_name, data)
};

// What is written down before one batch is sent.
struct RedoFrame {
  uint64_t batch = 0;
  VolumeId volume{};  // that it changes
  // Earlier frames' changes beyond this place are void, since a rollback may have undone them.
  uint64_t from = 0;
  // Outside effects up to here have been made. No change to the share follows from a later one, and
  // so neither from a change to the folder that does.
  uint64_t released = 0;
  std::vector<RedoChange> changes;

  AHEAD_FIELDS(batch, volume, from, released, changes)
};

// The start of the file. The supervisor has it mapped, so each store counts at once.
struct RedoHeader {
  StreamId stream{};
  std::atomic<uint64_t> made;        // every change up to this place has been
  std::atomic<uint64_t> start, end;  // of the frames, each of which follows its length
  std::atomic<uint64_t> applied;     // the last batch to be saved on the job's earlier streams
  uint64_t boot = 0;                 // in which it is true, or 0 once it is final and synced
};

// A number for this run of the kernel.
Result<uint64_t> boot_number();

// Writes a frame at that offset, and returns where it ends. It counts once the header says so.
Result<uint64_t> write_redo_frame(int log, uint64_t offset, const RedoFrame& frame);

// The supervisor's side. The other is in redo_replay.h.
class RedoLog {
 public:
  // The caller then has it locked.
  static Result<RedoLog> create(const TempPlace& place, StreamId stream);
  // The process that has created it, if that is alive. Otherwise 0.
  static Result<pid_t> find_supervisor(const TempPlace& place);

  int fd() const { return file_.get(); }
  bool is_empty() const { return frames_.empty(); }
  // `through` is the place of the batch's end. After a failure the log is as it was.
  Status append(const RedoFrame& frame, uint64_t through);
  // Frees the frames that hold nothing beyond this place.
  void trim(uint64_t released);
  // Every change up to here has been made. Any thread may call it.
  void note_made(uint64_t at);
  // The old one has been fenced.
  void change_stream(StreamId stream, uint64_t last_saved);

 private:
  struct Unmap {
    void operator()(RedoHeader* header) const;
  };
  struct Extent {
    uint64_t through, end;
  };

  Fd file_;
  std::unique_ptr<RedoHeader, Unmap> header_;
  std::deque<Extent> frames_;
  uint64_t freed_through_ = 0;
};

}  // namespace ahead::inline wire
