#include "client/fetch/access_history.h"

#include <fcntl.h>

#include <algorithm>

#include "base/durable.h"
#include "fs/content/chunk.h"

namespace ahead::client {
namespace {

constexpr size_t kMinUses = 8;
constexpr size_t kMaxUses = 250'000;
constexpr size_t kMaxWorkingSets = 100;

}  // namespace

void Usage::add(const Inode& inode) {
  if (is_new(inode.ino))
    (inode.is_folder() ? working_set_.folders : working_set_.files).push_back(inode.ino);
}

bool Usage::is_new(Ino ino) {
  if (count_ == kMaxUses) return false;
  const uint64_t number = static_cast<uint64_t>(ino), bit = uint64_t{1} << number % 64;
  uint64_t& bits = seen_[number / 64];
  if (bits & bit) return false;
  bits |= bit;
  count_++;
  return true;
}

std::string AccessHistory::path_of(const JobHello& job) const {
  return folder_ + "/" + to_hex(hash_chunk(encode(job.folder) + job.command)).substr(0, 16);
}

bool AccessHistory::knows(const JobHello& job) const {
  return access(path_of(job).c_str(), F_OK) == 0;
}

// A damaged one can only lead to useless fetches.
WorkingSet AccessHistory::recall(const JobHello& job) const {
  const auto file = read_file(path_of(job));
  return file ? decode<WorkingSet>(*file).value_or(WorkingSet{}) : WorkingSet{};
}

void AccessHistory::learn(const JobHello& job, Usage usage, const Index& index) {
  if (usage.working_set().folders.size() + usage.working_set().files.size() < kMinUses) return;
  const WorkingSet earlier = recall(job);
  for (const auto* inos : {&earlier.folders, &earlier.files}) {
    for (const Ino ino : *inos) {
      if (const auto inode = index.last_known(ino); inode && inode->links > 0) usage.add(*inode);
    }
  }
  mkdir(folder_.c_str(), 0700);
  unlink(path_of(job).c_str());
  const auto file = open_file(path_of(job), O_WRONLY | O_CREAT | O_EXCL);
  if (file && write_all(file->get(), encode(usage.working_set()))) forget_oldest();
}

void AccessHistory::forget_oldest() {
  const auto names = list_folder(folder_);
  if (!names || names->size() <= kMaxWorkingSets) return;
  const auto written_at = [&](const std::string& name) {
    struct stat status {};
    stat((folder_ + "/" + name).c_str(), &status);
    return status.st_mtime;
  };
  unlink((folder_ + "/" + std::ranges::min(*names, {}, written_at)).c_str());
}

}  // namespace ahead::client
