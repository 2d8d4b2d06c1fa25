#include "client/fetch/replay.h"

#include "client/fetch/sweep.h"

namespace ahead::client {
namespace {

constexpr size_t kMaxInFlight = 512;
constexpr size_t kRequestFiles = 256;
constexpr size_t kWeightOfFiles = 8;  // as many listings

}  // namespace

void Replay::start(const WorkingSet& working_set) {
  if (busy()) return;
  bytes_ = large_bytes_ = 0;
  folders_.assign(working_set.folders.begin(), working_set.folders.end());
  files_.assign(working_set.files.begin(), working_set.files.end());
  pump();
}

// Folders and files advance together, since both are in the order of use.
void Replay::pump() {
  const Index& index = fetcher_.cache().index();
  if (bytes_ > fetcher_.cache().segments().capacity() / 3) folders_ = files_ = {};
  while (in_flight_ < kMaxInFlight && !(folders_.empty() && files_.empty())) {
    const size_t requests_left = files_.size() / kRequestFiles + 1;
    size_t share = std::min((folders_.size() + requests_left - 1) / requests_left, kMaxInFlight);
    for (; share > 0; share--, folders_.pop_front()) {
      const Ino folder = folders_.front();
      if (!index.was_listed(folder) && !fetcher_.is_coming(folder)) fetch(FetchListing{folder});
    }
    FetchInodes files{.content_up_to = kPrefetchedFileBytes};
    for (size_t i = 0; i < kRequestFiles && !files_.empty(); i++, files_.pop_front()) {
      if (take_if_large(files_.front())) continue;
      const auto known = index.last_known(files_.front());
      if (!known || fetcher_.lacks(known->ino, known->content))
        files.inos.push_back(files_.front());
    }
    if (!files.inos.empty()) fetch(std::move(files));
  }
}

bool Replay::take_if_large(Ino file) {
  const auto inode = fetcher_.cache().index().last_known(file);
  if (!inode || inode->size <= kPrefetchedFileBytes) return false;
  const uint64_t room = fetcher_.cache().segments().capacity() / 4;
  if (LargeFiles::suits(*inode) && large_bytes_ + inode->size <= room) {
    large_bytes_ += inode->size;
    large_.add(*inode);
  }
  return true;
}

void Replay::fetch(Request::Question question) {
  const auto* asked = std::get_if<FetchInodes>(&question);
  const std::vector<Ino> files = asked ? asked->inos : std::vector<Ino>();
  const size_t weight = asked ? kWeightOfFiles : 1;
  in_flight_ += weight;
  fetcher_.fetch({std::move(question), Lane::bulk}, [=, this](Fetcher::Outcome& outcome) {
    for (const Ino file : files) take_if_large(file);
    in_flight_ -= weight;
    bytes_ += outcome.content_bytes;
    if (outcome.error == EIO || outcome.error == ENOSPC) folders_ = files_ = {};
    pump();
  });
}

}  // namespace ahead::client
