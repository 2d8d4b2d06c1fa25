#include "server/cluster/snapshots.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>

#include <deque>
#include <filesystem>
#include <map>
#include <random>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSliceBytes = 1 * kMiB;
constexpr size_t kSectorBytes = 4 * kKiB;
constexpr size_t kSlicesInFlight = 8;
constexpr auto kPatience = 60s;
constexpr int kMaxRounds = 8;
constexpr size_t kMostDamagedChunks = 1024;  // their sound copies wait in memory

// How much of each file need not be fetched again. A pack may have grown, but only at its end.
std::map<std::string, uint64_t> shared_tables(const Snapshot& held, const Snapshot& lent) {
  std::map<std::string, uint64_t> tables, shared;
  if (held.lineage != lent.lineage) return {};
  for (const auto& [path, size] : held.files) {
    if (path.ends_with(".sst") || path.ends_with(".blob") || pack_named(path)) tables[path] = size;
  }
  for (const auto& [path, size] : lent.files) {
    if (tables.contains(path) && tables[path] <= size) shared[path] = tables[path];
  }
  return shared;
}

template <class R>
Result<typename R::Answer> await(const Loan& loan, Pending<R> pending, std::stop_token stop,
                                 std::chrono::seconds patience = kPatience) {
  const auto deadline = Clock::now() + patience;
  while (!pending.ready_within(50ms) && !stop.stop_requested() && Clock::now() < deadline &&
         loan.is_worth_waiting()) {
  }
  return pending.wait({});
}

// What is lacking of one file.
struct Tail {
  SnapshotFile file;
  uint64_t from = 0;
};

// Neither the link nor the disk rests between files: the next one's slices are asked for early, and
// each is synced only once the next has been written.
Status fetch_tails(const Loan& loan, const std::vector<Tail>& tails, const std::string& folder,
                   std::stop_token stop) {
  uint64_t bytes_left = 0;
  for (const auto& [file, from] : tails) bytes_left += file.size - from;
  std::deque<Tail> unasked(tails.begin(), tails.end());
  std::deque<Pending<ReadSnapshot>> slices;
  const auto next_slice = [&] {
    while (!unasked.empty() && slices.size() < kSlicesInFlight) {
      auto& [file, from] = unasked.front();
      const auto length = static_cast<uint32_t>(std::min(kSliceBytes, file.size - from));
      if (length > 0)
        slices.push_back(loan.lender->ask(ReadSnapshot{loan.borrower, file.path, from, length}));
      from += length;
      if (from == file.size) unasked.pop_front();
    }
    auto bytes = await(loan, std::move(slices.front()), stop);
    slices.pop_front();
    return bytes;
  };
  Fd unsynced;
  for (const auto& [file, from] : tails) {
    if (file.path.find('/') != file.path.npos) return Error{EPROTO, "a malformed snapshot"};
    auto out =
        open_file(folder + "/" + file.path, O_WRONLY | O_CREAT | (from == 0 ? O_TRUNC : O_APPEND));
    AHEAD_TRY(out);
    for (uint64_t at = from; at < file.size; at += kSliceBytes) {
      if (stop.stop_requested()) return Error{ECANCELED, "the server is stopping"};
      const auto bytes = next_slice();
      AHEAD_TRY(bytes);
      AHEAD_TRY(loan.make_room(bytes_left));
      AHEAD_TRY(write_all(out->get(), *bytes));
      bytes_left -= bytes->size();
      // Dirty pages must not pile up in front of etcd's fsyncs.
      if (::sync_file_range(out->get(), 0, 0, SYNC_FILE_RANGE_WRITE) != 0)
        return system_error(folder);
    }
    if (unsynced && ::fdatasync(unsynced.get()) != 0) return system_error(folder);
    unsynced = std::move(*out);
  }
  if (unsynced && ::fdatasync(unsynced.get()) != 0) return system_error(folder);
  return {};
}

// Brings the files in `folder`, which are those of `held`, up to the lender's present ones.
Status copy_round(const Loan& loan, Snapshot& held, const std::string& folder,
                  std::stop_token stop) {
  const auto lent = await(loan, loan.lender->ask(LendSnapshot{loan.borrower}), stop);
  AHEAD_TRY(lent);
  const std::map<std::string, uint64_t> kept = shared_tables(held, *lent);
  const auto had = [&](const SnapshotFile& file) {
    return kept.contains(file.path) ? kept.at(file.path) : 0;
  };
  for (const SnapshotFile& file : held.files) {
    if (!kept.contains(file.path)) AHEAD_TRY(remove_tree(folder + "/" + file.path));
  }
  std::vector<Tail> tails;
  for (const SnapshotFile& file : lent->files) {
    if (!kept.contains(file.path) || had(file) < file.size) tails.push_back({file, had(file)});
  }
  AHEAD_TRY(fetch_tails(loan, tails, folder, stop));
  held = *lent;
  return {};
}

// Reading a large copy takes so long that further rounds must follow. So it leaves the files as
// they are, and the chunks are mended at the end.
struct Inspection {
  uint64_t lineage = 0;
  Position applied = 0;
  // The damaged chunks, each with its sound bytes if they were found.
  absl::flat_hash_map<Hash, std::optional<std::string>, std::hash<Hash>> chunks;
};

Result<Inspection> inspect(const Loan& loan, const std::string& folder, std::stop_token stop) {
  const auto store = Store::open_to_read(folder);
  AHEAD_TRY(store);
  Inspection found{.applied = (*store)->applied()};
  std::atomic<bool> gives_up = false;
  const std::stop_callback on_stop(stop, [&] { gives_up = true; });
  const Status verified = verify(**store, gives_up, [&](const Hash& hash) {
    const auto [chunk, is_new] = found.chunks.try_emplace(hash);
    if (found.chunks.size() > kMostDamagedChunks) gives_up = true;
    if (is_new && !gives_up) chunk->second = loan.find_chunk(hash);
    if (chunk->second && hash_chunk(*chunk->second) != hash) chunk->second.reset();
    return chunk->second;
  });
  if (found.chunks.size() > kMostDamagedChunks || (!verified && verified.error().code == EIO))
    return Error{EIO, "the copy is damaged"};
  AHEAD_TRY(verified);
  return found;
}

Result<Borrowed> mend(const std::string& folder, const Inspection& found) {
  Borrowed borrowed{.applied = found.applied};
  if (found.chunks.empty()) return borrowed;
  const auto store = Store::open(folder);
  AHEAD_TRY(store);
  (*store)->mend_from([&](const Hash& hash) { return found.chunks.at(hash); });
  for (const auto& [hash, bytes] : found.chunks) {
    if (!bytes) borrowed.lost_chunks++;
    if (bytes && !(*store)->mend(hash)) return Error{EIO, "the copy cannot be mended"};
  }
  AHEAD_TRY((*store)->flush());
  return borrowed;
}

Result<Borrowed> copy_and_mend(const Loan& loan, const std::string& folder, std::stop_token stop) {
  AHEAD_TRY(make_folder(folder));
  Snapshot held;
  std::optional<Inspection> found;
  for (int round = 1;; round++) {
    const auto began = Clock::now();
    const auto is_fresh = [&] { return Clock::now() - began < loan.short_round; };
    loan.before_round();
    AHEAD_TRY(copy_round(loan, held, folder, stop));
    if (!is_fresh() && round < kMaxRounds) {
      log_info("copying what has been written meanwhile into ", folder);
      continue;
    }
    if (!loan.find_chunk || (found && found->lineage == held.lineage)) break;
    auto inspection = inspect(loan, folder, stop);
    AHEAD_TRY(inspection);
    found = std::move(*inspection);
    found->lineage = held.lineage;
    if (is_fresh()) break;
    round = 0;
  }
  AHEAD_TRY(sync_path(folder));
  return found ? mend(folder, *found) : Borrowed{};
}

}  // namespace

void Lender::set_store(Store* store) {
  std::lock_guard lock(store_mutex_);
  store_ = store;
  std::random_device random;
  lineage_ = uint64_t{random()} << 32 | random();
}

Result<std::string> Lender::chunk(const Hash& hash) {
  std::lock_guard lock(store_mutex_);
  if (auto chunk = store_ ? store_->sound_chunk(hash) : std::nullopt)
    return std::move(chunk->bytes);
  return Error{ENOENT, "it has no sound copy of the chunk"};
}

Result<Snapshot> Lender::lend(ServerId borrower) {
  std::lock_guard store_lock(store_mutex_);
  if (!store_ || !store_->latest().sound()) return Error{EAGAIN, "its own store is not sound"};
  take_back(borrower);
  const std::string folder = folder_of(borrower);
  AHEAD_TRY(make_folder(folder_));
  AHEAD_TRY(store_->checkpoint(folder));
  const auto names = list_folder(folder);
  AHEAD_TRY(names);
  Snapshot snapshot{.lineage = lineage_};
  for (const std::string& name : *names) {
    std::error_code why;
    snapshot.files.push_back({name, std::filesystem::file_size(folder + "/" + name, why)});
    if (why) return system_error(name, why);
  }
  std::lock_guard lock(mutex_);
  loans_[borrower] = Clock::now();
  return snapshot;
}

Result<std::string> Lender::read(const ReadSnapshot& request) {
  if (request.length > kSliceBytes || request.path.find('/') != request.path.npos) {
    return Error{EINVAL, "a malformed request"};
  }
  std::unique_lock lock(mutex_);
  if (!loans_.contains(request.borrower)) return Error{ESTALE, "nothing is lent"};
  loans_[request.borrower] = Clock::now();
  const auto file = open_file(folder_of(request.borrower) + "/" + request.path, O_RDONLY);
  lock.unlock();
  AHEAD_TRY(file);
  std::string bytes(request.length, '\0');
  const auto read_part = [&](size_t from, size_t size) {
    return ::pread(file->get(), &bytes[from], size, request.offset + from) == ssize_t(size);
  };
  if (read_part(0, bytes.size())) return bytes;
  if (!pack_named(request.path)) return Error{EIO, "cannot read " + request.path};
  // A bad sector may hold nothing that is live. If it does, the borrower's checksums tell, and the
  // chunk is mended like any other.
  log_warning("cannot read all of ", request.path, " near byte ", request.offset,
              ", and lends the rest");
  for (size_t from = 0; from < bytes.size(); from += kSectorBytes) {
    const size_t size = std::min(kSectorBytes, bytes.size() - from);
    if (!read_part(from, size)) std::fill_n(&bytes[from], size, '\0');
  }
  return bytes;
}

void Lender::take_back(ServerId borrower) {
  std::lock_guard lock(mutex_);
  loans_.erase(borrower);
  std::ignore = remove_tree(folder_of(borrower));
}

void Lender::take_back_abandoned() {
  std::lock_guard lock(mutex_);
  std::erase_if(loans_, [this](const auto& loan) {
    return Clock::now() - loan.second > kPatience && remove_tree(folder_of(loan.first));
  });
}

std::string Lender::folder_of(ServerId borrower) const { return concat(folder_, "/", borrower); }

std::optional<std::string> borrow_chunk(Peers& peers, const Hash& hash) {
  std::vector<Report> heard = peers.view().heard;
  // The chunks of a lost pack are then spread over all the peers.
  if (!heard.empty()) std::ranges::rotate(heard, heard.begin() + hash.bytes[0] % std::ssize(heard));
  for (const Report& peer : heard) {
    if (auto bytes = peers.ask(peer.id, GetChunk{hash}, 5s)) return std::move(*bytes);
  }
  return std::nullopt;
}

Result<Borrowed> borrow_store(const Loan& loan, const std::string& folder, std::stop_token stop) {
  AHEAD_TRY(remove_tree(folder));
  auto borrowed = copy_and_mend(loan, folder, stop);
  // The lender takes it back by itself if this is lost.
  std::ignore = await(loan, loan.lender->ask(ReturnSnapshot{loan.borrower}), stop, 1s);
  if (!borrowed) AHEAD_TRY(remove_tree(folder));
  return borrowed;
}

}  // namespace ahead::server::cluster
