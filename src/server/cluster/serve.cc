#include "server/cluster/serve.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <future>

#include "base/clock.h"
#include "base/fd.h"
#include "base/log.h"
#include "base/program.h"
#include "server/cluster/own_log.h"
#include "server/cluster/peers.h"
#include "server/cluster/store_folder.h"
#include "server/log/local_log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

// Keeps the first error that any thread raises.
class Alarm {
 public:
  void raise(Error error) {
    std::lock_guard lock(mutex_);
    if (status_) status_ = std::move(error);
    raised_.notify_all();
  }
  Status wait(std::stop_token stop) {
    std::unique_lock lock(mutex_);
    raised_.wait(lock, stop, [this] { return !status_; });
    return status_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any raised_;
  Status status_;
};

// ESTALE stands for whatever a sound copy of the store would mend.
Error from_store(Error error) {
  if (error.code == EIO) error.code = ESTALE;
  return error;
}

std::string store_folder(const ServerConfig& config) { return config.data + "/store"; }

// An epoch names a sequencer's steady clock, which a reboot sets back, so each start needs its own.
// The time of day keeps them apart even if the disk has gone back.
Result<Epoch> take_next_epoch(const std::string& path) {
  const auto text = read_file(path);
  if (!text && text.error().code != ENOENT) return text.error();
  constexpr uint64_t kMostEpochs = uint64_t{1} << 43;  // the bits above are for a generation
  const uint64_t last = text ? std::strtoull(text->c_str(), nullptr, 10) : 0;
  const uint64_t now = wall_time() / std::chrono::milliseconds(1);
  const uint64_t next = std::max(last % kMostEpochs + 1, now % kMostEpochs);
  AHEAD_TRY(replace_file(path, std::to_string(next)));
  return Epoch{next};
}

// Returns how many entries the store has.
Result<Position> serve(const Instance& instance, std::stop_token stop, Store::IfBehind if_behind,
                       const std::function<Result<std::unique_ptr<Log>>(Store&)>& open_log) {
  Alarm alarm;
  const ServerConfig& config = instance.config;
  const auto store = Store::open(store_folder(config), config.store_cache_bytes(), if_behind);
  if (!store) return from_store(store.error());
  // Before version 13 there were twice as many. The inodes of those would be taken for others.
  if ((*store)->latest().get(share_key()).value_or(ShareRow{}).leases >=
      kLaterVolumeBit / kLeaseInos) {
    return Error{EOVERFLOW,
                 "the share has used more ranges of inode numbers than this release has: "
                 "back it up with the earlier release, and restore it with this one"};
  }
  const auto log = open_log(**store);
  AHEAD_TRY(log);
  auto server = Server::start(config, instance.tls, instance.directory, **store, **log,
                              {.store_damaged = [&](Error why) { alarm.raise(from_store(why)); },
                               .log_failed = [&](Error why) { alarm.raise(why); }});
  AHEAD_TRY(server);
  // Damage is reported only once, and nobody was listening while the log was opened.
  if (!(*store)->latest().sound()) alarm.raise(from_store({EIO, "the store is damaged"}));
  instance.announce(server->get(), store->get());
  Status outcome = alarm.wait(stop);
  instance.announce(nullptr, nullptr);
  AHEAD_TRY(outcome);
  // After a clean stop the store is whole without the log, and an operator may move it alone.
  server->reset();
  AHEAD_TRY((*store)->flush());
  if (!(*store)->latest().sound()) return Error{EIO, "the store is damaged, or lacks some entries"};
  return (*store)->applied();
}

Result<bool> exists(const std::string& path) {
  if (::access(path.c_str(), F_OK) == 0) return true;
  return errno == ENOENT || errno == ENOTDIR ? Result(false) : system_error(path);
}

Status reinstate_in_store(const std::string& folder, const Membership& founders) {
  const auto store = Store::open(folder);
  AHEAD_TRY(store);
  const State& state = (*store)->latest();
  EntryWriter entry;
  for (const Member& member : founders.members) {
    const auto key = revoked_key({.serial = member.id});
    if (state.get(key)) entry.add({key, std::nullopt});
  }
  if (auto table = state.get(volume_table_key()); table && reinstate(*table, founders)) {
    table->version++;
    entry.add({volume_table_key(), encode(*table)});
  }
  if (auto share = state.get(share_key());
      share && share->volume == VolumeId::root && !std::exchange(share->has_whole_past, true))
    entry.add({share_key(), encode(*share)});
  if (!state.sound()) return Error{EIO, folder + " is damaged"};
  if (entry.empty()) return {};
  AHEAD_TRY((*store)->apply((*store)->applied() + 1, std::array{entry.finish()}));
  AHEAD_TRY((*store)->flush());
  return {};
}

}  // namespace

bool has_descriptors_to_start(size_t volumes) {
  constexpr size_t kForEach = 24;
  size_t lacking = kForEach * volumes;
  for (size_t number = 0, all = most_descriptors(); number < all && lacking > 0; number++)
    lacking -= ::fcntl(static_cast<int>(number), F_GETFD) < 0;
  return lacking == 0;
}

Status serve_alone(const Instance& instance, std::stop_token stop) {
  const auto open_log = [&](Store& store) -> Result<std::unique_ptr<Log>> {
    AHEAD_TRY(claim_log(instance.config.data, store.applied()));
    const auto epoch = take_next_epoch(instance.config.data + "/epoch");
    AHEAD_TRY(epoch);
    auto log = LocalLog::open(instance.config.data + "/log", *epoch);
    AHEAD_TRY(log);
    (*log)->needs_room_in(store.folder());
    store.share_packs_with(instance.config.data + "/log");
    AHEAD_TRY(remove_tree(instance.config.data + "/" + kFoundFile));
    return std::unique_ptr<Log>(std::move(*log));
  };
  const auto applied = serve(instance, stop, Store::IfBehind::leave_it_to_the_log, open_log);
  AHEAD_TRY(applied);
  return part_from_log(instance.config.data, *applied);
}

bool reinstate(VolumeTable& table, const Membership& founders) {
  return 0 < std::erase_if(table.revocations, [&](const Revoke& order) {
           return order.is_of_server() && founders.find(order.serial);
         });
}

Status replay_local_log(const std::string& data, const VisitOldLog& visit) {
  struct Feeder final : LogListener {
    void committed(Position first, std::vector<std::string> entries) override {
      if (applied) applied = store->apply(first, entries);
    }
    void lead(Epoch, Position) override { done.set_value(applied); }
    void follow(const Guidance&) override {}
    void failed(const Error& error) override { done.set_value(error); }

    std::unique_ptr<Store> store;
    Status applied;
    std::promise<Status> done;
  } feeder;
  AHEAD_TRY(assign(feeder.store, Store::open(data + "/store")));
  AHEAD_TRY(claim_log(data, feeder.store->applied()));
  const auto log = LocalLog::open(data + "/log");
  AHEAD_TRY(log);
  if (visit) (*log)->keep_all();
  std::future<Status> replayed = feeder.done.get_future();
  (*log)->start(feeder.store->applied(), feeder);
  AHEAD_TRY(replayed.get());
  if (visit) visit(*feeder.store, [&](Position after) { return (*log)->read(after, 8 * kMiB); });
  (*log)->stop();
  AHEAD_TRY(feeder.store->flush());
  return part_from_log(data, feeder.store->applied());
}

Status absorb_local_log(const std::string& data, const Membership& founders) {
  const std::string log = data + "/log", absorbed = data + "/log.absorbed";
  const auto has_log = exists(log);
  AHEAD_TRY(has_log);
  if (*has_log) {
    AHEAD_TRY(replay_local_log(data));
    AHEAD_TRY(remove_tree(absorbed));
    AHEAD_TRY(rename_path(log, absorbed));
  }
  // Only now may the store go beyond that log. A start that was interrupted comes here again.
  const auto is_unfinished = exists(absorbed);
  AHEAD_TRY(is_unfinished);
  if (!*is_unfinished) return {};
  AHEAD_TRY(reinstate_in_store(data + "/store", founders));
  AHEAD_TRY(forget_log(data));
  return remove_tree(absorbed);
}

Status serve_in_cluster(const Instance& instance, Node& node, std::stop_token stop) {
  for (auto pause = 100ms; !stop.stop_requested();) {
    while (!has_descriptors_to_start(1) && !stop.stop_requested() &&
           has_waited_for_descriptor(EMFILE))
      continue;
    const auto served = serve(instance, stop, Store::IfBehind::refuse,
                              [&](Store& store) { return Result(node.open_log(store)); });
    if (served) break;
    if (served.error().code == EXDEV) {
      // It may be the only copy of writes that the new founding lacks.
      const auto aside = set_store_aside(store_folder(instance.config));
      AHEAD_TRY(aside);
      log_warning(served.error().message, ", so it is now ", *aside, ": delete that when you like");
      continue;
    }
    if (served.error().code != ESTALE) return served.error();
    log_warning(served.error().message);
    const Status replaced = node.replace_store(store_folder(instance.config), stop);
    if (replaced) {
      pause = 100ms;
      continue;
    }
    if (replaced.error().code == ENOSPC) return replaced;
    // The old store goes back into service, since a peer may need what is sound in it.
    log_warning("cannot copy a store yet: ", replaced.error().message);
    rest(stop, std::exchange(pause, std::min(2 * pause, 2000ms)));
  }
  return {};
}

}  // namespace ahead::server::cluster
