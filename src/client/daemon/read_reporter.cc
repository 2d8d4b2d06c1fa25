#include "client/daemon/read_reporter.h"

#include <asio/post.hpp>

namespace ahead::client {
namespace {

// Beside the servers a report is answered at once, and a busy mount would send one for each call.
constexpr std::chrono::milliseconds kPause(2);

}  // namespace

// The sequencer counts the same aspects as reads: see BatchStamper::note_read.
void ReadReporter::note(const Guess& guess) {
  if (guess.aspect == Aspect::access) return;
  Inode inode;
  if (guess.aspect == Aspect::attributes && cache_.find_inode(guess.ino, inode) &&
      inode.is_folder())
    return;
  add(guess.ino, guess.name);
}

void ReadReporter::add(Ino ino, std::string_view name) {
  const Time now = wall_time().count() + link_.timing().clock_offset();
  const std::lock_guard lock(mutex_);
  unsent_[{ino, std::string(name)}] = now;
  if (!std::exchange(sending_, true)) asio::post(io_, [this] { send(); });
}

void ReadReporter::send() {
  ReportReads report;
  {
    const std::lock_guard lock(mutex_);
    while (!unsent_.empty() && report.reads.size() < kMaxReadsPerReport) {
      auto read = unsent_.extract(unsent_.begin());
      report.reads.push_back({read.key().first, std::move(read.key().second), read.mapped()});
    }
    sending_ = !report.reads.empty();
  }
  if (report.reads.empty()) return;
  router_.ask(std::move(report), Lane::urgent, [this](const Reply&) {
    timer_.expires_after(kPause);
    timer_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) send();
    });
  });
}

}  // namespace ahead::client
