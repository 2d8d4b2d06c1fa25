// Finds out when a file's last writer on this client has closed it, with all its writes saved, and
// hands that to CloseReports. Watchers hear it as IN_CLOSE_WRITE, on which a hot folder takes the
// file away. So the news may be late, but is never early.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <asio/steady_timer.hpp>
#include <functional>

#include "wire/protocol/local.h"

namespace ahead::client {

// For the engine's thread.
class ClosedFiles {
 public:
  // The kernel has told this machine's watchers itself, unless a job was among the writers.
  using Tell = std::function<void(const std::vector<ClosedFile>&, bool are_by_jobs)>;

  // Says at once what a next daemon would have to report: the content with which the file has been
  // closed, or which it will have if its jobs close it now, or nothing.
  using Note = std::function<void(Ino file, std::optional<Version> content, bool is_closed)>;

  ClosedFiles(
      asio::io_context& io, Tell tell, Note note = [](auto...) {})
      : tell_(std::move(tell)), note_(std::move(note)), timer_(io), earlier_timer_(io) {}

  // Takes over the files that an earlier daemon's jobs had written. None of them is closed while
  // `awaits_jobs` says that one of those jobs has yet to rejoin.
  void inherit(const std::vector<ClosedFile>& files, std::function<bool()> awaits_jobs);
  // Such a job may have any of them open, or open it again after a rollback.
  void rejoin(StreamId stream);
  // It may also have written these, in a batch whose verdict the earlier daemon never had.
  void rejoin(StreamId stream, const Batch& in_doubt);

  // `made` is the content's version, if the writer's open has created or emptied the file.
  void add_writer(Ino file, std::optional<Version> made = {});
  // The same for a descriptor of the mount. If the daemon ends first, its program cannot finish the
  // file, so the next daemon reports no close.
  void add_plain_writer(Ino file, std::optional<Version> made);
  void remove_writer(Ino file);
  // Of a file that has a writer.
  void note_saved(Ino file, std::optional<Version> content);

  // A batch is a writer of the files that this returns, until its verdict. So is its job, until one
  // of its surveys or its end shows otherwise.
  std::vector<Ino> note_batch(const Batch& batch, bool is_of_job);
  void note_verdict(const std::vector<Ino>& files, const Verdict* verdict);
  void note_survey(StreamId stream, const OpenFiles& open);
  void end_job(StreamId stream);
  // The job counts as a writer of the file, as after a batch. The caller adds a writer of its own
  // too. If too many are noted, there will be no news of the file.
  void add_job(StreamId stream, Ino file);

 private:
  struct File {
    size_t writers = 0;
    std::optional<Version> saved;
    bool is_by_job = false;
    bool has_uncounted_writer = false;
    bool has_had_plain_writer = false;
  };
  struct Job {
    absl::flat_hash_set<Ino> written;
    absl::flat_hash_set<Ino> seem_closed;  // at its last mark, and not written since
  };

  void remove_job_as_writer(Ino file);
  void note_open(Ino file, const File& known);
  void await_earlier_jobs(std::function<bool()> awaits_jobs);

  const Tell tell_;
  const Note note_;
  asio::steady_timer timer_, earlier_timer_;
  std::vector<Ino> inherited_;
  absl::flat_hash_map<Ino, File> files_;
  absl::flat_hash_map<StreamId, Job> jobs_;
  size_t written_by_jobs_ = 0;         // in all their sets
  std::vector<ClosedFile> untold_[2];  // by File::is_by_job
};

}  // namespace ahead::client
