#include "server/cluster/snapshots.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>

#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "base/clock.h"
#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "server/cluster/file_fetcher.h"
#include "server/cluster/shelf.h"

namespace ahead::server::cluster {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSectorBytes = 4 * kKiB;
constexpr int kMaxRounds = 8;

Error as_damage(const Error& why) {
  return why.code == EIO ? Error{kDamagedCopy.code, kDamagedCopy.message + ": " + why.message}
                         : why;
}

// How much of each file need not be fetched again. A pack may have grown, but only at its end.
std::map<std::string, uint64_t> shared_tables(const Snapshot& held, const Snapshot& lent) {
  std::map<std::string, uint64_t> tables, shared;
  for (const auto& [path, size] : held.files) {
    const bool is_table = path.ends_with(".sst") || path.ends_with(".blob");
    if ((is_table && held.lineage == lent.lineage) || pack_named(path)) tables[path] = size;
  }
  for (const auto& [path, size] : lent.files) {
    if (tables.contains(path) && tables[path] <= size) shared[path] = tables[path];
  }
  return shared;
}

// One store's files on their way into a directory, in rounds.
class Copy {
 public:
  Copy(const Loan& loan, std::string folder, std::stop_token stop)
      : loan_(loan), folder_(std::move(folder)), stop_(std::move(stop)) {}

  // Brings the files up to the lender's present ones. Returns whether the fetching was short.
  // Unless the lender is still of lineage `verified`, the packs are checked as they come.
  Result<bool> round(std::optional<uint64_t> verified) {
    Clock::time_point began = Clock::now();
    loan_.before_round();
    auto asked = loan_.lender->ask(LendSnapshot{loan_.borrower});
    const auto lent = await(asked, loan_.is_worth_waiting, stop_).wait({});
    AHEAD_TRY(lent);
    const auto kept = keep_what_is_shared(*lent);
    AHEAD_TRY(kept);
    const bool checks = loan_.find_chunk && verified != lent->lineage;
    std::vector<Tail> unchecked, packs;
    uint64_t all_bytes = 0, lacking_bytes = 0;
    for (const SnapshotFile& file : lent->files) {
      if (file.path.find('/') != file.path.npos) return Error{EPROTO, "a malformed snapshot"};
      const uint64_t from = kept->contains(file.path) ? kept->at(file.path) : 0;
      all_bytes += file.size;
      lacking_bytes += file.size - from;
      if (!kept->contains(file.path) || from < file.size)
        (checks && pack_named(file.path) ? packs : unchecked).push_back({file, from});
    }
    FileFetcher fetcher(loan_, folder_, all_bytes, lacking_bytes, stop_);
    AHEAD_TRY(fetcher.fetch(std::move(unchecked)));
    if (!packs.empty()) {
      std::ranges::sort(packs, {}, [](const Tail& tail) { return pack_named(tail.file.path); });
      const Clock::time_point paused = Clock::now();
      PackIndex index(folder_);
      AHEAD_TRY(fill(index, packs));
      began += Clock::now() - paused;  // no further round would make that shorter
      AHEAD_TRY(fetcher.fetch_and_check(std::move(packs), index, doubted_));
    }
    held_ = *lent;
    return Clock::now() - began < loan_.short_round;
  }

  uint64_t lineage() const { return held_.lineage; }
  const HashSet& doubted() const { return doubted_; }

 private:
  Result<std::map<std::string, uint64_t>> keep_what_is_shared(const Snapshot& lent) {
    if (held_.files.empty() && loan_.shelf)
      return loan_.shelf->hand_over(loan_.lender_id, lent, folder_);
    const std::map<std::string, uint64_t> kept = shared_tables(held_, lent);
    for (const SnapshotFile& file : held_.files) {
      if (kept.contains(file.path)) continue;
      AHEAD_TRY(remove_tree(folder_ + "/" + file.path));
      if (const auto id = pack_named(file.path); id && loan_.shelf)
        AHEAD_TRY(loan_.shelf->drop(*id));
    }
    return kept;
  }

  Status fill(PackIndex& index, const std::vector<Tail>& packs) const {
    // Reading a large store's rows takes minutes, in which the lender would take its loan back.
    const std::jthread renewer([&](std::stop_token stop) {
      while (rest(stop, kLoanPatience / 4))
        loan_.lender->ask(ReadSnapshot{loan_.borrower, packs.front().file.path});
    });
    std::map<PackId, uint64_t> from;
    for (const Tail& tail : packs) from[*pack_named(tail.file.path)] = tail.from;
    const auto store = Store::open_to_read(folder_);
    if (!store) return as_damage(store.error());
    AHEAD_TRY(index.fill((*store)->latest(), from, [this] { return stop_.stop_requested(); }));
    return (*store)->latest().sound() ? Status{} : kDamagedCopy;
  }

  const Loan& loan_;
  const std::string folder_;
  const std::stop_token stop_;
  Snapshot held_;
  HashSet doubted_;
};

// Following every inode of a large copy takes so long that further rounds must follow. So it leaves
// the files as they are, and the chunks are mended at the end.
struct Inspection {
  uint64_t lineage = 0;
  Position applied = 0;
  // The damaged chunks, each with its sound bytes if they were found.
  absl::flat_hash_map<Hash, std::optional<std::string>, std::hash<Hash>> chunks;
};

Result<Inspection> inspect(const Loan& loan, const Copy& copy, const std::string& folder,
                           std::stop_token stop) {
  const auto store = Store::open_to_read(folder);
  if (!store) return as_damage(store.error());
  Inspection found{.lineage = copy.lineage(), .applied = (*store)->applied()};
  std::atomic<bool> gives_up = false;
  const std::stop_callback on_stop(stop, [&] { gives_up = true; });
  const auto find_chunk = [&](const Hash& hash) {
    const auto [chunk, is_new] = found.chunks.try_emplace(hash);
    if (found.chunks.size() > kMostDamagedChunks) gives_up = true;
    if (is_new && !gives_up) chunk->second = loan.find_chunk(hash);
    if (chunk->second && hash_chunk(*chunk->second) != hash) chunk->second.reset();
    return chunk->second;
  };
  const Status verified = verify(**store, gives_up, find_chunk, &copy.doubted());
  if (found.chunks.size() > kMostDamagedChunks) return kDamagedCopy;
  if (!verified) return as_damage(verified.error());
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
  Copy copy(loan, folder, stop);
  std::optional<Inspection> found;
  for (int round = 1;; round++) {
    const Clock::time_point began = Clock::now();
    const Result<bool> was_short = copy.round(found ? std::optional(found->lineage) : std::nullopt);
    AHEAD_TRY(was_short);
    if (!*was_short && round < kMaxRounds) {
      log_info("copying what has been written meanwhile into ", folder);
      continue;
    }
    if (!loan.find_chunk || (found && found->lineage == copy.lineage())) break;
    AHEAD_TRY(assign(found.emplace(), inspect(loan, copy, folder, stop)));
    if (Clock::now() - began < loan.short_round) break;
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
  const std::shared_lock lock(store_mutex_);
  if (auto chunk = store_ ? store_->sound_chunk(hash) : std::nullopt)
    return std::move(chunk->bytes);
  return Error{ENOENT, "it has no sound copy of the chunk"};
}

Result<GetChunks::Answer> Lender::chunks(std::span<const Hash> hashes) {
  const std::shared_lock lock(store_mutex_);
  if (!store_) return Error{EAGAIN, "its store is closed"};
  GetChunks::Answer found;
  for (uint64_t bytes = 0; const Hash& hash : hashes.first(std::min(hashes.size(), kSliceBytes))) {
    bytes += found.emplace_back(stored_bytes_of(*store_, hash)).size();
    if (bytes > kSliceBytes) break;
  }
  return found;
}

Result<Snapshot> Lender::lend(ServerId borrower) {
  const std::lock_guard lending(lending_);
  const std::shared_lock store_lock(store_mutex_);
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
    return Clock::now() - loan.second > kLoanPatience && remove_tree(folder_of(loan.first));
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
  auto returned = loan.lender->ask(ReturnSnapshot{loan.borrower});
  await(returned, loan.is_worth_waiting, stop, 1s);
  if (!borrowed) AHEAD_TRY(remove_tree(folder));
  return borrowed;
}

}  // namespace ahead::server::cluster
