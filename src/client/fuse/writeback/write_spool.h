// A copy, in the client's folder, of each write that has returned on the mount and is not yet
// saved.
//
// A plain `sync` waits for nothing that a FUSE daemon can hold up, but it does flush the local
// disk. So after `cp results .; sync; reboot` on a link that is down, the next daemon finds the
// writes here and sends them: see spool_replay.h.
//
// Each batch of a file's writes has a SpoolFile, which is removed at its verdict. As a rule that is
// long before the kernel writes it out.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/fd.h"
#include "client/fuse/writeback/set_aside.h"
#include "fs/inode.h"

namespace ahead::client::mount {

// As it is stored, before its `length` bytes. Zeros and torn ends fail the checksum.
struct SpoolRecord {
  enum class Kind : uint32_t {
    write = 1,
    // Its caller is being told that it was made. A write that failed must have no later effect.
    answer,
    // A write whose caller waits for the verdict. Only its time is kept.
    awaited_write,
    // The content to which the batch's first write is to be made: the bytes are base_of() it.
    base,
    // The batch has been sent, and may still arrive until `time`, whatever has become of the file.
    sending,
    // A replay may be cut short too. These are about the write that has their `number` and `time`:
    // it is being sent again with `offset` for its time, or it is next, and the bytes are its base.
    resending,
    resent_up_to,
    // The write before the batch's first had that `time`. A power cut can take away a base, which
    // comes after the `sync`, and yet not bring back the file of the batch before.
    follows,
    // The bytes are the encoded SignedHandles of the file and the folders above it. Below a folder
    // that cannot be listed, a new connection reaches it only with those.
    handles,
  };
  static constexpr uint32_t kAppends = 1, kAtEnd = 2;
  static constexpr uint32_t kUnderLock = 4;  // which has gone with the daemon that held it

  static std::string base_of(const Inode& file);
  uint64_t checksum_with(std::string_view bytes) const;
  // False if the disk has not taken it.
  bool append_to(const Fd& file, std::string_view bytes);

  uint64_t checksum = 0;  // of the rest, and the bytes
  Kind kind{};
  uint32_t flags = 0;
  uint64_t number = 0;  // of the write, in the sequence of its open file's
  uint64_t offset = 0;
  Time time = 0;
  uint64_t length = 0;
};

class WriteSpool;

// For any thread. Removes its file as it ends, unless the daemon is stopping.
class SpoolFile {
 public:
  static constexpr std::string_view kWithheld = ".withheld";  // the end of such a file's name

  SpoolFile(const WriteSpool& spool, std::string path, Fd file)
      : spool_(spool), path_(std::move(path)), file_(std::move(file)) {}
  SpoolFile(const SpoolFile&) = delete;
  ~SpoolFile();

  // False if the disk has not taken it.
  bool add(SpoolRecord record, std::string_view bytes = {});
  void note_base(const Inode& file) {
    add({.kind = SpoolRecord::Kind::base}, SpoolRecord::base_of(file));
  }
  void note_sending(Time until) { add({.kind = SpoolRecord::Kind::sending, .time = until}); }
  // Its writers are about to hear that it was lost, so not even a power cut may bring it back.
  void discard();
  // Some of its writes must never be sent. If the daemon ends first, the next sets them all aside.
  // With `is_kept`, the file waits for that.
  void withhold(bool is_kept);

 private:
  const WriteSpool& spool_;
  std::string path_;
  const Fd file_;
  bool is_kept_ = false;
  std::atomic<bool> is_torn_ = false;
};

// For any thread, once it has begun.
class WriteSpool {
 public:
  // Each run of the daemon has a folder below this one. Its name starts with this_boot(), and
  // ends with "-UID".
  static std::string folder_in(const std::string& clients_folder) {
    return clients_folder + "/unsaved";
  }
  static std::string this_boot();

  ~WriteSpool();

  void begin(const std::string& clients_folder, uint32_t uid);
  // It is named "INODE-SERIAL". Null if it cannot be made, or after keep_all().
  std::shared_ptr<SpoolFile> make_file(Ino ino);
  SetAside set_aside(Ino ino) { return {ino, folder_, ++last_serial_}; }
  // From here on, a write that fails is left for the next daemon.
  void keep_all() { keeps_all_ = true; }
  bool keeps_all() const { return keeps_all_; }

 private:
  std::string folder_;
  std::atomic<uint64_t> last_serial_ = 0;
  std::atomic<bool> keeps_all_ = false;
};

}  // namespace ahead::client::mount
