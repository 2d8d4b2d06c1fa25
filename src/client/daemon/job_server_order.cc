// How a job's batches come after what programs on the mount have locked, written or stored.
#include <algorithm>
#include <asio/post.hpp>

#include "client/daemon/job_server.h"
#include "client/daemon/spoiled_steps.h"

namespace ahead::client {
namespace {

Ino file_of(const Step& step) {
  return std::visit([](const auto& one) { return one.ino; }, step);
}

// A write of the mount's changes no name, and no right but for the setuid bits.
bool concerns_bytes_or_times(const Step& step) {
  const auto* guess = std::get_if<Guess>(&step);
  return !guess || guess->aspect == Aspect::content || guess->aspect == Aspect::attributes;
}

}  // namespace

void JobServer::allow(Ino file) {
  barred_files_.erase(barred_files_.find(file));
  send_barred();
}

void JobServer::bar_all(bool are_barred) {
  are_all_barred_ = are_barred;
  send_barred();
}

// A last part that has been submitted may yet be refused, and have to be sent again.
bool JobServer::may_hold_up_mount(const Job& job) const {
  return std::ranges::any_of(job.long_writes, [&](const auto& write) {
    return write.second.expects_part || unsaved_writes_.contains(write.first);
  });
}

void JobServer::note_judged_parts(Job& job, const std::map<Ino, bool>& parts, bool have_passed) {
  const size_t before = kept_files_;
  for (const auto& [file, is_unfinished] : parts) {
    LongWrite& write = job.long_writes.at(file);
    if (have_passed && std::exchange(write.is_kept, is_unfinished) != is_unfinished && job.socket)
      is_unfinished ? kept_files_++ : kept_files_--;
    write.expects_part |= !have_passed;
    if (--write.unjudged_parts > 0 || write.is_kept) continue;
    job.long_writes.erase(file);
    engine_.held_locks().end_long_write(*job.stream, file);
  }
  if (!have_passed && !parts.empty()) asio::post(retry_.get_executor(), [this] { send_barred(); });
  if (kept_files_ <= std::max(before, kMaxLongWritesOfUser)) return;
  send(job, JobRefused{"your jobs have left too many writes unfinished"});
  cut_off_.insert(*job.stream);
  if (job.socket) job.socket->close();
}

bool JobServer::overtakes_writes(const Step& step, const UnsentBatch& unsent) const {
  const auto are_earlier = [&](const auto& writes) {
    return writes.second.front().serial <= unsent.follows_writes;
  };
  if (const auto own = unsaved_writes_.find(file_of(step));
      own != unsaved_writes_.end() && are_earlier(*own))
    return true;
  // It is not known which files are in a folder.
  const auto moves_such_files = [&](Ino folder, std::string_view name) {
    const CacheView cache = engine_.cache().view();
    const std::optional<Ino> moved = cache.find_name(folder, name);
    Inode inode;
    return moved && cache.find_inode(*moved, inode) &&
           std::ranges::any_of(unsaved_writes_, [&](const auto& writes) {
             return are_earlier(writes) &&
                    (inode.is_folder() ? volume_of(writes.first) == volume_of(folder)
                                       : writes.first == *moved);
           });
  };
  const auto* move = std::get_if<Mutation>(&step);
  return move && move->verb == Verb::rename &&
         (moves_such_files(move->folder, move->name) ||
          moves_such_files(move->to_folder, move->to_name));
}

bool JobServer::is_barred(const Job& job, const UnsentBatch& unsent) const {
  if (are_all_barred_) return true;
  if (barred_files_.empty() && unsaved_writes_.empty()) return false;
  const bool may_wait_for_writes = !may_hold_up_mount(job);
  bool must_wait = false;
  for (StepReader reader(unsent.batch.steps); const Step* step = reader.next();) {
    if (!barred_files_.contains(file_of(*step)) &&
        !(may_wait_for_writes && overtakes_writes(*step, unsent)))
      continue;
    // The rest of a write that began earlier goes first, since the file's other writes wait for it.
    if (const auto* change = std::get_if<Mutation>(step); change && change->verb != Verb::rename)
      return !change->has(Mutation::kContinues);
    must_wait = true;
  }
  return must_wait;
}

bool JobServer::awaits_stores(const Job& job, UnsentBatch& unsent,
                              const std::function<void()>& wake) {
  if (unsent.has_stores) return !*unsent.has_stores;
  if (may_hold_up_mount(job)) return false;
  const auto are_saved = std::make_shared<std::atomic<bool>>(false);
  const auto done = [are_saved, wake] { *are_saved = true, wake(); };
  if (!mapped_files_.save_stores_before(unsent.batch, engine_.cache().view(), done)) return false;
  unsent.has_stores = are_saved;
  return true;
}

std::map<Ino, bool> JobServer::note_sent_parts(Job& job, const Batch& batch) {
  std::map<Ino, bool> parts;  // whether the file's last is unfinished
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* write = std::get_if<Mutation>(step);
    if (!write || write->verb != Verb::write) continue;
    // The very last part may have neither flag.
    const auto begun = job.long_writes.find(write->ino);
    if (write->has(Mutation::kUnfinished) || write->has(Mutation::kContinues) ||
        parts.contains(write->ino) ||
        (begun != job.long_writes.end() && begun->second.expects_part))
      parts[write->ino] = write->has(Mutation::kUnfinished);
  }
  for (const auto& [file, is_unfinished] : parts) {
    LongWrite& write = job.long_writes[file];
    write.unjudged_parts++;
    write.expects_part = is_unfinished;
  }
  return parts;
}

// The kernel drops an old entry first, and then takes its directory's lock, which a call that waits
// for this very job may hold. So the job does not wait for the end of that for ever.
void JobServer::await_corrected_names(const JobPtr& job, const std::vector<VacatedName>& names) {
  using namespace std::chrono_literals;
  if (names.empty() || !correct_names_ || !job->socket || are_all_barred_) return;
  const auto timer = std::make_shared<asio::steady_timer>(retry_.get_executor(), 5s);
  const auto done = [weak = std::weak_ptr(timer), executor = retry_.get_executor()] {
    asio::post(executor, [weak] {
      if (const auto waiting = weak.lock()) waiting->cancel();
    });
  };
  if (!correct_names_(static_cast<pid_t>(job->status.pid), names, done)) return;
  job->corrections++;
  timer->async_wait([this, job, timer](asio::error_code) {
    if (--job->corrections > 0) return;
    for (const ToJob& message : std::exchange(job->held_messages, {})) send(*job, message);
  });
}

// Nothing tells when a job lets go of a claim, so this looks again in a moment.
bool JobServer::awaits_claims(UnsentBatch& unsent) {
  const std::vector<Ino> files =
      running_ > 1 ? claims_.in_way_of(unsent.batch) : std::vector<Ino>();
  for (const Ino file : files) {
    if (!unsent.recalls.contains(file)) unsent.recalls[file] = claims_.recall(file);
  }
  if (files.empty() || std::exchange(looks_at_claims_soon_, true)) return !files.empty();
  const auto timer =
      std::make_shared<asio::steady_timer>(retry_.get_executor(), std::chrono::milliseconds(1));
  timer->async_wait([this, timer](std::error_code) {
    looks_at_claims_soon_ = false;
    send_barred();
  });
  return true;
}

bool JobServer::awaits_turn_for_long_write(const Job& job, const UnsentBatch& unsent,
                                           const std::function<void()>& wake) {
  for (StepReader reader(unsent.batch.steps); const Step* step = reader.next();) {
    const auto* part = std::get_if<Mutation>(step);
    if (part && part->verb == Verb::write && part->has(Mutation::kUnfinished) &&
        !engine_.held_locks().may_job_send_part(*job.stream, part->ino, wake) &&
        !may_hold_up_mount(job))
      return true;
  }
  return false;
}

// Between the parts of a long write no batch may wait for the mount, whose writes may be waiting
// for the last part. So what another process of the job has done too early fails instead. It is
// rolled back alone, and then waits by itself.
std::vector<uint32_t> JobServer::spoil_what_is_out_of_order(const Job& job, UnsentBatch& unsent) {
  const CacheView cache = engine_.cache().view();
  const auto is_open_in_job = [&](Ino file) {
    return engine_.held_locks().is_open_in_family(job.status.pid, file);
  };
  const auto names_lossy_file = lossy_files_.test_for(is_open_in_job, cache);
  const bool has_not_waited = may_hold_up_mount(job);
  const auto is_too_early = [&](const Step& step) {
    const auto* change = std::get_if<Mutation>(&step);
    // A job changes no other file's bytes meanwhile, and its locks may be needed to end the write.
    if (change && (change->changes_bytes() || change->verb == Verb::lock)) return false;
    return (concerns_bytes_or_times(step) && overtakes_writes(step, unsent)) ||
           (!unsent.has_stores && !mapped_files_.stores_before(step, cache).empty());
  };
  return spoil(unsent.batch, [&](const Step& step) {
    return names_lossy_file(step) || mapped_files_.would_be_undone(step) ||
           (has_not_waited && is_too_early(step));
  });
}

}  // namespace ahead::client
