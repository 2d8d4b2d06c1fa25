// One copy of one volume on a standby's server: a store, and the entries that follow it.
//
//   <folder>/store/  inbox/
//            verified          the store has been read through
#pragma once

#include "server/frontend/config.h"
#include "server/frontend/upkeep.h"
#include "server/volumes/standby/inbox.h"

namespace ahead::server::volumes::standby {

// One thread takes entries, one applies them, and any may read.
class Copy {
 public:
  static Result<std::shared_ptr<Copy>> open(const std::string& folder, const ServerConfig& config);

  const std::string& folder() const { return folder_; }
  Store& store() const { return *store_; }
  const Inbox& inbox() const { return *inbox_; }
  // The last entry that it has, and the terms of all of them.
  LogPoint end() const;
  LineageRow lineage() const;
  // Whether its store can be brought to just that point, even after a power cut.
  bool holds(const LogPoint& point) const;

  bool is_verified() const { return is_verified_; }
  Status note_verified();
  // Flushes, sweeps and scrubs the store from now on, as on any server.
  void begin_upkeep();

  // Where the log would end with these entries too.
  Result<LogPoint> end_after(std::span<const std::string> entries) const;
  Status take(std::span<const std::string> entries);
  // Applies a part of those that it has up to `position`. False if there were none.
  Result<bool> apply_towards(Position position) { return apply_to(*store_, position); }
  // The same, for a checkpoint of its store.
  Result<bool> apply_to(Store& store, Position position) const;
  // The inbox drops nothing for as long as the result lasts, which must not outlast this object.
  std::shared_ptr<void> hold_inbox();

 private:
  Copy(std::string folder, const ServerConfig& config, std::unique_ptr<Store> store)
      : folder_(std::move(folder)), sweep_every_(config.sweep_every), store_(std::move(store)) {}

  const std::string folder_;
  const std::chrono::nanoseconds sweep_every_;
  const std::unique_ptr<Store> store_;
  std::unique_ptr<Inbox> inbox_;
  std::atomic<bool> is_verified_ = false;
  std::atomic<int> holds_ = 0;

  mutable std::mutex mutex_;
  LineageRow lineage_;
  std::optional<Upkeep> upkeep_;
};

}  // namespace ahead::server::volumes::standby
