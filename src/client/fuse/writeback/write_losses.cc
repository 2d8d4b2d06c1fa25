#include "client/fuse/writeback/write_losses.h"

#include <algorithm>

#include "base/log.h"

namespace ahead::client::mount {

bool Releaser::leaves_to_others(const Lineage& writer) const {
  const auto nearest = std::ranges::find_if(
      writer, [&](pid_t process) { return own.contains(process) || others.contains(process); });
  return nearest != writer.end() && !own.contains(*nearest);
}

void WriteLosses::count(int error, bool is_fenced) {
  count_++;
  fenced_ += is_fenced;
  if (error != 0) error_ = error;
}

void WriteLosses::note_lost_under(StreamId locks, const std::set<Lineage>& writers) {
  if (!writers.empty()) lost_under_[locks].insert(writers.begin(), writers.end());
}

bool WriteLosses::has_lost_writes_of(HandleId handle) const {
  return superseded_.contains(handle) || losers_.contains(handle);
}

Status WriteLosses::report_since(uint64_t earlier, HandleId handle, bool only_writes) const {
  if (superseded_.contains(handle)) return Error{EIO};
  if (earlier == so_far(only_writes) && !losers_.contains(handle)) return {};
  return Error{error_};
}

Status WriteLosses::report_under(StreamId locks, const Releaser& asker) {
  std::set<Lineage>& writers = lost_under_[locks];
  const size_t own =
      std::erase_if(writers, [&](const Lineage& one) { return !asker.leaves_to_others(one); });
  if (writers.empty()) lost_under_.erase(locks);
  return own > 0 ? Error{error_} : Status();
}

void WriteLosses::remove_copies(HandleId handle) {
  while (const auto copy = copies_.extract(handle)) {
    if (::unlink(copy.mapped().c_str()) == 0)
      log_info("removed ", copy.mapped(), ", since fsync has told its writer of the loss");
  }
}

}  // namespace ahead::client::mount
