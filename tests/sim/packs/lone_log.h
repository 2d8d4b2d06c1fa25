// A single server's real log, which feeds its store. Each call waits for the log's thread.
#pragma once

#include "server/log/local_log.h"
#include "server/store/store.h"

namespace ahead::sim {

class LoneLog final : server::LogListener {
 public:
  using Epoch = server::Epoch;
  using Position = server::Position;

  explicit LoneLog(server::Store& store) : store_(store) {}

  // Replays what the store lacks.
  Status start(const std::string& folder) {
    AHEAD_TRY(assign(log_, server::LocalLog::open(folder)));
    log_->start(store_.applied(), *this);
    return await([this] { return leads_; });
  }

  // Leaves out the entries that the store has.
  Status append(Position first, std::span<const std::string> entries) {
    const Position applied = store_.applied(), last = first + entries.size() - 1;
    for (const std::string& entry : entries) {
      if (first++ > applied) log_->append(Epoch{1}, entry);
    }
    return await([&] { return store_.applied() >= last; });
  }

  void release(Position position) { log_->release(position); }

 private:
  Status await(const std::function<bool()>& is_done) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !status_ || is_done(); });
    return status_;
  }

  void tell(const Status& status, bool leads = false) {
    const std::lock_guard lock(mutex_);
    if (status_) status_ = status;
    leads_ |= leads;
    changed_.notify_all();
  }

  void committed(Position first, std::vector<std::string> entries) override {
    committed_in_packs(first, std::move(entries), {});
  }
  void committed_in_packs(Position first, std::vector<std::string> entries,
                          std::span<const server::Stretch> stretches) override {
    tell(store_.apply(first, entries, {}, stretches));
  }
  void lead(Epoch, Position) override { tell({}, true); }
  void follow(const server::Guidance&) override {}
  void failed(const Error& error) override { tell(error); }

  server::Store& store_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Status status_;
  bool leads_ = false;
  std::unique_ptr<server::LocalLog> log_;
};

}  // namespace ahead::sim
