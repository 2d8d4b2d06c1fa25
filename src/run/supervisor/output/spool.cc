#include "run/supervisor/output/spool.h"

#include <fcntl.h>

#include <filesystem>

#include "run/supervisor/start/region.h"

namespace ahead::run {

std::string spool_folder_of(const JobWelcome& welcome) {
  return welcome.segments_folder + "/unwritten-" +
         std::to_string(static_cast<uint64_t>(welcome.stream));
}

void mention_spool(const std::string& folder) {
  std::error_code absent;
  if (std::filesystem::is_empty(folder, absent) || absent) return;
  tell_user(
      "output that may not have been written, though the share may have been changed since, "
      "is kept in " +
      folder);
}

void Spool::add(const BatchRange& batch) {
  const std::lock_guard lock(mutex_);
  const Position boundary = batch.boundary->at;
  erase(parts_.lower_bound({boundary, 0}), parts_.end());
  if (parts_.empty() && job().journal.last_in_flight <= batch.after->at) return;
  Position last_change = 0;
  for_each_record(*batch.after, *batch.boundary, [&](Record& record) {
    if (record.as<Change>()) last_change = record.at;
    const Output* output = record.as<Output>();
    const Sink* sink = output && output->risk == Risk::none ? output->sink : nullptr;
    // A terminal keeps nothing anyway.
    if (!sink || !sink->is_standard || S_ISCHR(sink->status.st_mode) || !output->has_patch())
      return;
    Part& part = parts_[{boundary, sink->id.inode}];
    if (part.first == 0) part.first = record.at;
    part.bytes.append(output->patch.data, output->patch.length);
  });
  for (auto& part : parts_) {
    if (part.second.path.empty() && part.second.first < last_change) write(part);
  }
}

// The names sort by stream, and then in the order of the bytes.
void Spool::write(Parts::value_type& part) {
  const auto [boundary, stream] = part.first;
  const std::string position = std::to_string(boundary);
  part.second.path = folder_ + "/" + std::to_string(stream) + "." +
                     std::string(20 - position.size(), '0') + position;
  if (files_++ == 0) ::mkdir(folder_.c_str(), 0700);
  const auto file = open_file(part.second.path, O_WRONLY | O_CREAT | O_TRUNC);
  // If this disk is full, the job is as safe as before unless it is also killed in the next round
  // trip. That is better than ending it for certain.
  if (file) std::ignore = write_all(file->get(), part.second.bytes);
  part.second.bytes = {};
}

void Spool::forget_through(Position position) {
  const std::lock_guard lock(mutex_);
  erase(parts_.begin(), parts_.lower_bound({position + 1, 0}));
}

void Spool::erase(Parts::iterator from, Parts::iterator to) {
  for (; from != to; from = parts_.erase(from)) {
    if (from->second.path.empty()) continue;
    ::unlink(from->second.path.c_str());
    if (--files_ == 0) ::rmdir(folder_.c_str());
  }
}

}  // namespace ahead::run
