#include "client/daemon/closed_files.h"

#include <algorithm>

#include "base/clock.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// Each message costs the servers an entry in their log.
constexpr std::chrono::milliseconds kTimeToGather(50);
constexpr std::chrono::milliseconds kTimeBetweenLooksForJobs(500);
// On a shared host, all users' jobs share one daemon's memory.
constexpr size_t kMostWrittenByJobs = 800'000;

std::vector<Ino> files_written_by(const Batch& batch) {
  std::vector<Ino> files;
  for (StepReader reader(batch.steps); const Step* const step = reader.next();) {
    const auto* const change = std::get_if<Mutation>(step);
    if (change &&
        (change->changes_bytes() || (change->verb == Verb::create && S_ISREG(change->mode))))
      files.push_back(change->ino);
  }
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  return files;
}

}  // namespace

void ClosedFiles::inherit(const std::vector<ClosedFile>& files, std::function<bool()> awaits_jobs) {
  for (const ClosedFile& file : files) {
    add_writer(file.ino, file.content);
    files_.at(file.ino).is_by_job = true;
    inherited_.push_back(file.ino);
  }
  if (!inherited_.empty()) await_earlier_jobs(std::move(awaits_jobs));
}

// Nothing tells this daemon if a job dies before it has rejoined.
void ClosedFiles::await_earlier_jobs(std::function<bool()> awaits_jobs) {
  earlier_timer_.expires_after(kTimeBetweenLooksForJobs);
  earlier_timer_.async_wait([this, awaits_jobs = std::move(awaits_jobs)](std::error_code ended) {
    if (ended) return;
    if (awaits_jobs()) return await_earlier_jobs(awaits_jobs);
    for (const Ino file : std::exchange(inherited_, {})) remove_writer(file);
  });
}

void ClosedFiles::rejoin(StreamId stream) {
  for (const Ino file : inherited_) add_job(stream, file);
}

void ClosedFiles::rejoin(StreamId stream, const Batch& in_doubt) {
  for (const Ino file : files_written_by(in_doubt))
    add_writer(file), add_job(stream, file), remove_writer(file);
}

void ClosedFiles::add_plain_writer(Ino file, std::optional<Version> made) {
  add_writer(file, made);
  File& known = files_.at(file);
  known.has_had_plain_writer = true;
  note_open(file, known);
}

void ClosedFiles::note_open(Ino file, const File& known) {
  if (!known.is_by_job) return;
  const bool has_only_jobs = !known.has_had_plain_writer && !known.has_uncounted_writer;
  note_(file, has_only_jobs ? known.saved : std::nullopt, false);
}

void ClosedFiles::add_writer(Ino file, std::optional<Version> made) {
  files_[file].writers++;
  note_saved(file, made);
}

void ClosedFiles::note_saved(Ino file, std::optional<Version> content) {
  File& known = files_.at(file);
  if (content <= known.saved) return;
  known.saved = content;
  note_open(file, known);
}

void ClosedFiles::remove_writer(Ino file) {
  if (--files_.at(file).writers > 0) return;
  const File closed = files_.extract(file).mapped();
  if (!closed.saved || closed.has_uncounted_writer) return note_open(file, closed);
  note_(file, closed.saved, true);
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
  std::vector<Ino> files = files_written_by(batch);
  if (!is_of_job) std::erase_if(files, [this](Ino file) { return !files_.contains(file); });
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
    return note_open(file, files_.at(file));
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
      File& known = files_.at(inode.ino);
      known.saved = inode.links > 0 ? std::optional(inode.content_version) : std::nullopt;
      note_open(inode.ino, known);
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
