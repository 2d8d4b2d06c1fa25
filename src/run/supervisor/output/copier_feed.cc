#include "run/supervisor/output/copier_feed.h"

#include <sys/socket.h>

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

void hear_copier() {
  for (bool has_gone = false; !has_gone;) {
    FromCopier news;
    has_gone = ::recv(job().copied.copier_fd, &news, sizeof news, 0) != sizeof news;
    if (has_gone) news = {UINT64_MAX, UINT64_MAX};
    job().copied.last_placed = news.placed;
    if (news.drained == job().copied.drains_done) continue;
    const JobLock lock;
    job().copied.drains_done = news.drained;
    job().copied.drained.notify();
  }
}

}  // namespace

CopierFeed::CopierFeed() {
  if (job().copied.terminal == FileId{}) return;
  if (!sender_.try_to_start() || !try_to_start_thread(hear_copier)) abandon_job(kCannotStartThread);
}

void CopierFeed::add(const Output& output) {
  post({output.at, output.adds_returns}, {output.patch.data, output.patch.length});
}

void CopierFeed::note_release(const std::shared_ptr<void>& token) {
  if (job().copied.last_marked == 0) return;
  if (job().copied.last_marked > posted_) post({job().journal.released, 0}, {});
  sender_.post([token] {});
}

void CopierFeed::post(ToCopier header, std::string_view bytes) {
  posted_ = std::max(posted_, header.at);
  std::string message(reinterpret_cast<const char*>(&header), sizeof header);
  message += bytes;
  job().copied.unsent_bytes += message.size();
  sender_.post([message = std::move(message)] {
    // If that fails the terminal has been hung up, which the next writer finds out.
    ::send(job().copied.copier_fd, message.data(), message.size(), MSG_NOSIGNAL);
    job().copied.unsent_bytes -= message.size();
  });
}

}  // namespace ahead::run
