// The log of blobs on this server's disk. Blobs gather in memory, and one write and one fdatasync
// save all that have. The log only stores them, by name: etcd says which of them count, and in
// which order. So nothing here is ever truncated or replaced, whoever becomes the sequencer.
//
// It has two lanes, each with one file that is being written (see blob_frames.h):
//
//   <id>.pack    large blobs. The store comes to share the file, so content is written once
//   small-<id>   the rest. The file is filled with zeros in advance, so that a sync changes none of
//                its metadata, and need not wait for the file system's journal
//
// It has no thread of its own, and any thread may use it.
#pragma once

#include <condition_variable>
#include <stop_token>

#include "server/cluster/earlier_blobs.h"
#include "server/log/pack.h"

namespace ahead::server::cluster {

struct Blob {
  static Blob own(const BlobName& name, std::string bytes);

  BlobName name;
  std::string_view bytes;
  std::shared_ptr<const void> owner;  // of the bytes
};

class BlobLog {
 public:
  enum class Kind : uint8_t { small, large };
  using Done = std::function<void(const Status&)>;

  explicit BlobLog(std::string folder) : folder_(std::move(folder)) {}

  const std::string& folder() const { return folder_; }
  // From now on its new files get a second name there, if they can: see log_links.h. Call it before
  // any other thread uses this.
  void link_into(std::string folder) { links_ = std::move(folder); }

  // It never waits for the disk. A later save() calls `done`, which succeeds only if the blob is
  // durable.
  void append(Blob blob, Done done);
  // Waits until save() has work. False if it is asked to stop.
  bool await_unsaved(Kind kind, std::stop_token stop);
  // Saves all the blobs of that kind that have gathered. Of large ones, one thread can be writing
  // while another syncs. With `also_unframed`, each also gets a file that version 12 can read.
  void save(Kind kind, bool also_unframed = false);
  uint64_t unsaved_bytes() const;

  // It never returns damaged bytes. ENOENT if it has no sound copy, and EIO if it cannot tell.
  // EAGAIN if the blob is yet to be saved, unless that is accepted.
  Result<Blob> get(const BlobName& name, bool accepts_unsaved = false);
  // etcd has named these blobs, which hold the encoded `entries`. Returns the parts of those that
  // are in packs. A pack from before this process began does not count: see earlier_blobs.h.
  std::vector<Stretch> note_committed(std::span<const BlobName> names, Position first,
                                      std::span<const std::string> entries);
  // Removes the files whose blobs all end at `trimmed` or before.
  void sweep(Position trimmed);

 private:
  using Key = std::pair<Position, std::array<uint64_t, 2>>;

  struct File {
    std::string name;
    std::shared_ptr<Pack> pack;  // null if it is for small blobs
    size_t blobs = 0;            // in `held_`; under mutex_

    std::mutex naming;
    std::optional<Status> named;  // whether its name in the folder is durable

    // For small blobs, under saving_small_.
    Fd fd;
    uint64_t end = 0, filled = 0;
  };
  // Under mutex_.
  struct Held {
    enum class Stage : uint8_t { unsaved, saved, failed };

    Frame frame;
    std::shared_ptr<File> file;  // a small blob gets one when it is saved
    Stage stage = Stage::unsaved;
    bool is_suspect = false;  // a read of it has failed, so it is to be written again if it comes
    bool is_committed = false;
    bool has_unframed_copy = false;
    Blob blob;  // until it is saved, or else until it has been applied
    std::vector<Done> waiting;
  };
  using Batch = std::vector<std::shared_ptr<Held>>;

  // These four under mutex_.
  Blob take_kept(Held& held);  // empty unless it is saved, and also in memory
  std::shared_ptr<Held> find_sound(const BlobName& name) const;
  void place_in_pack(Held& held);
  std::shared_ptr<File> add_file(std::string name, std::shared_ptr<Pack> pack);

  void save_small(bool also_unframed);
  void save_large(bool also_unframed);
  Status save_unframed(std::span<const std::shared_ptr<Held>> batch);
  Status write_small(File& file, std::string_view frames);
  Status save_name(File& file) const;
  void settle(std::span<const std::shared_ptr<Held>> batch, const Status& saved);
  Result<EarlierBlobs*> earlier();  // under tidying_

  const std::string folder_;
  std::string links_;

  std::mutex saving_small_, tidying_;  // each is taken before mutex_
  std::optional<EarlierBlobs> earlier_;

  mutable std::mutex mutex_;       // never held over a system call that touches the disk
  std::array<Batch, 2> gathered_;  // by kind
  std::array<std::shared_ptr<File>, 2> open_;
  std::array<std::condition_variable_any, 2> has_gathered_;
  std::multimap<Key, std::shared_ptr<Held>> held_;
  std::map<std::string, std::shared_ptr<File>> files_;  // that this process has begun, by name
  uint64_t unsaved_bytes_ = 0, kept_bytes_ = 0;  // in memory, before and after they are saved
  Position trimmed_ = 0;
};

}  // namespace ahead::server::cluster
