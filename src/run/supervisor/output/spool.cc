#include "run/supervisor/output/spool.h"

#include <fcntl.h>

#include <filesystem>
#include <unordered_map>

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

int Spool::add(const BatchRange& batch) {
  const std::lock_guard lock(mutex_);
  const Position boundary = batch.boundary->at;
  erase(parts_.lower_bound({boundary, 0}), parts_.end());
  bool destroys = false;
  std::unordered_map<Key, std::vector<const Output*>> writes;
  for_each_record(*batch.after, *batch.boundary, [&](Record& record) {
    if (const Change* change = record.as<Change>()) destroys |= change->destroys;
    Output* output = record.as<Output>();
    if (!output || !output->sink) return;
    const Sink& sink = *output->sink;
    const Key file = sink.id.key();
    const LocalChange* local = as_local_change(*output);
    if (local && local->action == Output::Action::change_local) {
      if (local->mutation.verb == Verb::link) linked_.insert(file);
      if (local->mutation.verb == Verb::remove && !linked_.contains(file)) writes.erase(file);
    }
    if (!output->may_be_overtaken || output->patch.verb != Verb::write || output->appended) return;
    // A terminal keeps nothing anyway.
    if (local || (sink.is_standard && !S_ISCHR(sink.status.st_mode)))
      writes[file].push_back(output);
  });
  // The bytes are copied, because the records may be freed before the output has left.
  for (const auto& [file, outputs] : writes) {
    Part& part = parts_[{boundary, file}];
    part.is_stream = outputs.front()->action == Output::Action::patch;
    part.inode = outputs.front()->sink->id.inode;
    uint64_t end = 0;
    for (const Output* output : outputs) {
      const uint64_t offset = part.is_stream ? end : output->patch.offset;
      if (part.extents.empty() || offset != end) part.extents.push_back({offset, {}});
      part.extents.back().bytes.append(output->patch.data, output->patch.length);
      end = offset + output->patch.length;
    }
  }
  if (!destroys) return 0;
  for (auto& [key, part] : parts_) {
    if (const int error = part.path.empty() ? write(key.first, part) : 0) return error;
  }
  return 0;
}

// The names sort by stream or file, and then in the order of the batches.
int Spool::write(Position boundary, Part& part) {
  const uint64_t start = std::ranges::min_element(part.extents, {}, &Part::Extent::offset)->offset;
  const std::string position = std::to_string(boundary);
  const std::string name =
      std::to_string(part.inode) + "." + std::string(20 - position.size(), '0') + position;
  const std::string path =
      folder_ + "/" +
      (part.is_stream ? name : "temporary-" + name + ".at-" + std::to_string(start));
  // The user may delete the client's cache at any time, even between these calls.
  constexpr int kMostTries = 10;
  Fd file;
  for (int tries = 0; !file && tries < kMostTries && (tries == 0 || errno == ENOENT); tries++) {
    if (tries > 0) ::mkdir(folder_.substr(0, folder_.rfind('/')).c_str(), 0700);
    if (tries > 0 || files_ == 0) ::mkdir(folder_.c_str(), 0700);
    file = Fd(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  }
  const auto is_written = [&](const Part::Extent& extent) {
    return ::lseek(file.get(), static_cast<off_t>(extent.offset - start), SEEK_SET) >= 0 &&
           write_all(file.get(), extent.bytes);
  };
  if (!file || !std::ranges::all_of(part.extents, is_written) || ::close(file.release()) < 0) {
    const int error = errno ?: EIO;
    ::unlink(path.c_str());  // or the user would take the stub for the output
    if (files_ == 0) ::rmdir(folder_.c_str());
    return error;
  }
  files_++;
  part.path = path;
  part.extents.clear();
  return 0;
}

bool Spool::has_unkept_through(Position boundary) {
  const std::lock_guard lock(mutex_);
  return std::any_of(parts_.begin(), parts_.lower_bound({boundary + 1, 0}),
                     [](const auto& part) { return part.second.path.empty(); });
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
