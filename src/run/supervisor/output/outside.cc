#include "run/supervisor/output/outside.h"

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

bool is_for_stream(const Output* output) {
  return output->sink && output->sink->kind == Sink::Kind::stream;
}

// See CopiedOutput::first_lost.
bool may_destroy_only_copy(const LocalChange& change) {
  const Position lost = job().copied.first_lost;
  if (lost == 0 || change.at < lost || change.action != Output::Action::change_local) return false;
  const Mutation& mutation = change.mutation;
  if (mutation.verb == Verb::remove) return !mutation.has(Mutation::kFolder);
  if (mutation.verb == Verb::rename) return change.replaced != FileId{};
  struct stat status {};
  return mutation.changes_bytes() && !mutation.is_append() && change.sink &&
         ::fstat(change.sink->fd, &status) == 0 &&
         static_cast<uint64_t>(status.st_size) > mutation.offset;
}

}  // namespace

std::string describe_target(Output& output) {
  const LocalChange* change = as_local_change(output);
  if (!output.sink && !change->locked_through) return "a local file";
  const bool by_name = change && change->folder;
  char path[kMaxPath];
  const int fd = output.sink ? (by_name ? change->folder : output.sink)->fd
                             : change->locked_through->kernel_fd.load();
  const std::string link = "/proc/self/fd/" + std::to_string(fd);
  const std::string text(path, std::max(0L, ::readlink(link.c_str(), path, sizeof path)));
  return by_name ? text + "/" + std::string(change->mutation.name) : text;
}

int Outside::test(std::span<Output* const> group) {
  std::vector<Output*> for_streams, local;
  for (Output* output : group) (is_for_stream(output) ? for_streams : local).push_back(output);
  return streams_.test(for_streams) ?: local_.test(local);
}

int Outside::make(Output& output) {
  if (is_for_stream(&output)) return streams_.make(output);
  // In `cat x && rm x`, the output is about to be the only copy.
  if (output.action == Output::Action::change_local || output.awaits_readers) {
    streams_.flush();
    // Its process waits for a slow reader by itself, and so holds up no other. A change that cannot
    // fail has a check before it for that.
    if (output.group == output.at && job().streams.has_backlog()) {
      if (const JobLock lock; job().streams.holds_up(output.streamed)) return EAGAIN;
    }
    if (may_destroy_only_copy(*as_local_change(output))) abandon_job(kRelayedOutputLost);
  } else if (output.risk != Risk::none) {
    streams_.flush();
  }
  // Outsiders can see a close and an unlock too.
  if (output.risk != Risk::check || output.awaits_readers) streams_.save_to_share();
  int error = local_.make(output);
  if (counts_folders_ && output.group == output.at && output.risk != Risk::check)
    count_folder_of(output);
  const bool had_room = output.risk == Risk::none && (error == ENOSPC || error == EDQUOT);
  if (had_room && reserves_.give_up()) error = local_.make(output);
  if (error == 0 && as_local_change(output)->is_overtaken) redo_log_->note_made(output.at);
  return error;
}

void Outside::count_folder_of(Output& output) {
  constexpr size_t kMostFolders = 10'000;
  std::string path = describe_target(output);
  // A file that the job has created still goes by the name of the place where it waited.
  if (!path.starts_with('/') || path.ends_with(" (deleted)")) return;
  path.resize(path.rfind('/'));
  const std::lock_guard lock(mutex_);
  if (changed_folders_.size() < kMostFolders || changed_folders_.contains(path))
    changed_folders_[path]++;
}

std::map<std::string, uint64_t> Outside::changed_folders() {
  const std::lock_guard lock(mutex_);
  return changed_folders_;
}

void Outside::lose(Output& output, int error) {
  flush();
  abandon_job("cannot write held output to " + describe_target(output) + ": " +
              std::strerror(error));
}

void Outside::flush() {
  local_.flush();
  streams_.flush();
}

}  // namespace ahead::run
