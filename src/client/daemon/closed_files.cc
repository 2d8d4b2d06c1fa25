#include "client/daemon/closed_files.h"

#include <algorithm>

#include "base/clock.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// Each message costs the servers an entry in their log.
constexpr std::chrono::milliseconds kTimeToGather(50);
// On a shared host, all users' jobs share one daemon's memory.
constexpr size_t kMostWrittenByJobs = 800'000;

}  // namespace

void ClosedFiles::add_writer(Ino file, std::optional<Version> made) {
  files_[file].writers++;
  note_saved(file, made);
}

void ClosedFiles::note_saved(Ino file, std::optional<Version> content) {
  File& known = files_.at(file);
  known.saved = std::max(known.saved, content);
}

void ClosedFiles::remove_writer(Ino file) {
  if (--files_.at(file).writers > 0) return;
  const File closed = files_.extract(file).mapped();
  if (!closed.saved || closed.has_uncounted_writer) return;
  untold_[closed.is_by_job].push_back({file, *closed.saved, {}, wall_time().count()});
  if (untold_[0].size() + untold_[1].size() > 1) return;
  timer_.expires_after(kTimeToGather);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (const bool are_by_jobs : {false, true})
      tell_(std::exchange(untold_[are_by_jobs], {}), are_by_jobs);
  });
}

std::vector<Ino> ClosedFiles::note_batch(const Batch& batch, bool is_of_job) {
  std::vector<Ino> files;
  for (StepReader reader(batch.steps); const Step* const step = reader.next();) {
    const auto* const change = std::get_if<Mutation>(step);
    if (change &&
        (change->changes_bytes() || (change->verb == Verb::create && S_ISREG(change->mode))) &&
        (is_of_job || files_.contains(change->ino)))
      files.push_back(change->ino);
  }
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  for (const Ino file : files) {
    add_writer(file);
    if (is_of_job) add_job(batch.stream, file);
  }
  return files;
}

void ClosedFiles::add_job(StreamId stream, Ino file) {
  Job& job = jobs_[stream];
  if (written_by_jobs_ == kMostWrittenByJobs && !job.written.contains(file)) {
    files_[file].has_uncounted_writer = true;
    return;
  }
  if (job.written.insert(file).second) add_writer(file), written_by_jobs_++;
  files_.at(file).is_by_job = true;
  job.seem_closed.erase(file);
}

void ClosedFiles::remove_job_as_writer(Ino file) {
  written_by_jobs_--;
  remove_writer(file);
}

void ClosedFiles::note_verdict(const std::vector<Ino>& files, const Verdict* verdict) {
  if (verdict && verdict->outcome == Verdict::Outcome::passed) {
    for (const Inode& inode : verdict->inodes) {
      if (!std::ranges::binary_search(files, inode.ino)) continue;
      files_[inode.ino].saved =
          inode.links > 0 ? std::optional(inode.content_version) : std::nullopt;
    }
  }
  // A refused batch may name any numbers, so its job keeps only files that there is news of.
  auto job = verdict ? jobs_.find(verdict->stream) : jobs_.end();
  for (const Ino file : files) {
    if (const File& known = files_.at(file);
        known.is_by_job && !known.saved && known.writers == 2) {
      if (!verdict && job == jobs_.end())
        job = std::ranges::find_if(
            jobs_, [&](const auto& one) { return one.second.written.contains(file); });
      if (job != jobs_.end() && job->second.written.erase(file) > 0) {
        job->second.seem_closed.erase(file);
        remove_job_as_writer(file);
      }
    }
    remove_writer(file);
  }
}

void ClosedFiles::note_survey(StreamId stream, const OpenFiles& open) {
  const auto found = jobs_.find(stream);
  if (found == jobs_.end()) return;
  Job& job = found->second;
  const auto forget_open = [&] {
    for (const Ino file : open.writable()) job.seem_closed.erase(file);
  };
  forget_open();
  if (open.is_saved_up_to_mark) {
    for (const Ino file : std::exchange(job.seem_closed, {})) {
      job.written.erase(file);
      remove_job_as_writer(file);
    }
  }
  if (open.is_mark) job.seem_closed = job.written, forget_open();
}

void ClosedFiles::end_job(StreamId stream) {
  if (const auto ended = jobs_.extract(stream)) {
    for (const Ino file : ended.mapped().written) remove_job_as_writer(file);
  }
}

}  // namespace ahead::client
