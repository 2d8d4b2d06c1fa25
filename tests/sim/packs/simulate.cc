// One server's blobs, packs and store on a disk that crashes and fails, beside a model of the log.
// Its peers help only with what the server never claimed to hold, or what the disk has spoiled.
// In some seeds it is a single server, with its real log and no peers.
#include <fcntl.h>

#include <filesystem>
#include <future>
#include <random>

#include "base/durable.h"
#include "server/cluster/records.h"
#include "server/store/collection.h"
#include "server/store/scrub.h"
#include "server/store/sweep.h"
#include "sim/packs/disk.h"
#include "sim/packs/lone_log.h"
#include "sim/world.h"

namespace ahead::sim {
namespace {

using namespace server;
using cluster::BlobLog;
using cluster::BlobName;
using disk::Fault;
namespace stdfs = std::filesystem;

using Files = std::map<Ino, std::string>;  // of one block each
constexpr std::string_view kNeverCommitted = "a commit that was cut short";

std::string noise(size_t size) {
  std::mt19937_64 dice(below(UINT64_MAX));
  std::vector<uint64_t> words(size / 8 + 1);
  for (uint64_t& word : words) word = dice() | 0x0101010101010101;
  return {reinterpret_cast<const char*>(words.data()), size};
}

struct Record {
  Position first = 0;
  std::vector<std::string> entries, blobs;
  std::vector<BlobName> names;
  bool was_acknowledged = false;  // by this server, which may then be the only one to hold it

  Position last() const { return first + entries.size() - 1; }
};

class Server {
 public:
  // Works until the machine stops, or a fault ends the program.
  void live(Fault fault) {
    may_mend_ = has_rotted_ || fault == Fault::failed_read || fault == Fault::corrupt_read;
    disk::crash_after(below(one_of({40, 200, 600, 1500})), percent(70));
    start();
    if (percent(50)) take_snapshot();
    // Only a loss of power shows what a failed sync has dropped, and only before the next flush.
    const bool is_short = fault == Fault::failed_sync_of_log;
    disk::set_fault(fault, is_short ? 4 : one_of({3, 20, 100}));
    Status status;
    for (int turn = 0; turn < (is_short ? 4 : 25) && status && !disk::has_crashed(); turn++)
      status = is_short ? write() : act();
    if (status) status = finish_sweep();
    if (!status) expect(fault != Fault::none, "with no fault: ", status.error().message);
    if (!status || is_short || percent(70)) disk::crash();
    stop();
    disk::crash();
    disk::set_fault(Fault::none);
    data_ = disk::reboot();
    if (!is_alone_) change_disk();
  }

  void check_the_end() {
    start();
    disk::set_free_bytes(uint64_t{1} << 40);
    must(write(true));
    must(write());
    must(trim());
    must(store_->tidy());
    must(sweep(*store_, stop_));
    must(migrate());
    must(scrub(*store_, 1e12, stop_));
    expect(!has_chunks_to_migrate(*store_, stop_), "some chunks never moved to packs");
    must(sweep(*store_, stop_));
    must(cut_a_commit_short());
    must(write());
    must(trim());
    must(store_->tidy());
    must(sweep(*store_, stop_));
    for (int turn = 0; turn < 3; turn++) collect_through_a_failed_read();
    if (!is_alone_) {
      must(write());
      must(replace_store_with_copy(UINT64_MAX));
      must(trim());
      must(store_->tidy());
    }
    must(sweep(*store_, stop_));
    uint64_t needed = 0;
    for (const auto& [ino, bytes] : files_) needed += bytes.size();
    expect(store_->packs().bytes() <= 2 * needed, "the packs take ", store_->packs().bytes(),
           " for ", needed);
    stop();
    for (const auto& file : stdfs::recursive_directory_iterator(data_)) {
      expect(!file.is_regular_file() ||
                 read_file(file.path())->find(kNeverCommitted) == std::string::npos,
             file.path(), " keeps ", kNeverCommitted);
    }
    may_mend_ = false;  // all has been repaired
    start();
    stop();
  }

 private:
  static void must(const auto& outcome) {
    if (!outcome) fail_with(outcome.error().message);
  }

  // It may come back with an empty disk, or with an old copy of its own. It has then forgotten what
  // it acknowledged since, and all that it still has must be right.
  void change_disk() {
    const std::string stash = scratch_folder() + "/stash";
    const uint64_t roll = below(100);
    if (roll < 15) {
      stdfs::remove_all(stash);
      stdfs::copy(data_, stash, stdfs::copy_options::recursive);
      stashed_ = {log_.size(), released_};
    } else if (roll < 35) {
      const bool is_old = roll < 30 && stashed_.records > 0;
      count(is_old ? "old disks" : "empty disks");
      for (const char* part : {"/store", "/parcels"}) {
        stdfs::remove_all(data_ + part);
        stdfs::create_directory(data_ + part);
        if (is_old) stdfs::copy(stash + part, data_ + part);
      }
      disk::sync_all();
      if (!is_old) stashed_ = {};
      released_ = stashed_.released;
      for (size_t i = stashed_.records; i < log_.size(); i++) log_[i].was_acknowledged = false;
    }
  }

  // The read must not hide a row that still refers to a pack.
  void collect_through_a_failed_read() {
    Hash first;  // at which a scan goes on, if it fails as it begins
    store_->latest().scan(prefix_of(Table::chunks), {}, [&](auto key, auto) {
      first = hash_of(key);
      return false;
    });
    must(store_->repack(std::vector(12, std::pair(first, all_chunks_.at(first)))));
    must(store_->flush());
    may_mend_ = true;
    disk::fail_one_read(below(6));
    std::ignore = collect_packs(*store_, stop_);
    disk::fail_one_read(UINT64_MAX);
    may_mend_ = has_rotted_;
    // A compaction may have met the failure instead, which only a later write would show.
    stop();
    start();
  }

  void open_store() {
    must(assign(store_, Store::open(data_ + "/store", kMiB)));
    const bool is_apart = percent(10);
    count("stores on another file system than the log", is_apart);
    disk::set_apart(is_apart);
    store_->share_packs_with(data_ + "/parcels");
    if (is_alone_) return;
    store_->mend_from([this](const Hash& hash) {
      expect(may_mend_, "chunk ", to_hex(hash), " was lost on a sound disk");
      count("chunks mended");
      const std::lock_guard lock(mutex_);
      return std::optional(all_chunks_.at(hash));
    });
  }

  void start() {
    blobs_.emplace(data_ + "/parcels");
    open_store();
    trace("starts at ", store_->applied(), " of ", head_);
    expect(store_->applied() >= released_, "the store had flushed ", released_, " and has ",
           store_->applied());
    if (!is_alone_)
      blobs_->sweep(store_->applied());  // the log may be trimmed before it is replayed
    if (is_alone_) must(lone_log_.emplace(*store_).start(data_ + "/parcels"));
    count("starts of a single server", is_alone_);
    for (const Record& record : log_) {
      if (record.last() <= store_->applied()) continue;
      expect(!is_alone_ || !record.was_acknowledged, "entry ", record.last(), " was lost");
      for (size_t i = 0; i < record.names.size(); i++) {
        const auto blob = blobs_->get(record.names[i]);
        expect(blob ? blob->bytes == record.blobs[i] : !record.was_acknowledged || has_rotted_,
               "a blob of entry ", record.first, " was lost");
        if (!blob) must(put(record.names[i], record.blobs[i]));
        count("blobs found after a restart", bool(blob));
      }
      must(apply(record));
    }
    must(read_all(store_->latest(), files_));
  }

  void stop() {
    std::ignore = finish_sweep();
    snapshot_.reset();
    lone_log_.reset();
    store_.reset();
    blobs_.reset();
    late_write_ = {};
  }

  Status act() {
    const uint64_t roll = below(100);
    trace("acts by ", roll);
    if (roll < 8 && !is_alone_) return write_a_little();
    if (roll < 45) return write(percent(head_ == 0 ? 50 : 20));
    if (roll < 55) return trim();
    if (roll < 70) return begin_sweep();
    if (roll < 75) return store_->tidy();
    if (roll < 80) return cut_a_commit_short();
    if (roll < 83 && !is_alone_) return replace_store_with_copy(below(300));
    if (roll < 88) return rot();
    if (roll < 92) return read_all(store_->latest(), files_);
    if (snapshot_) AHEAD_TRY(read_all(*snapshot_, files_then_));
    take_snapshot();
    return {};
  }

  void take_snapshot() {
    snapshot_ = store_->snapshot();
    files_then_ = files_;
  }

  void change_a_file(EntryWriter& entry) {
    const Ino ino{2 + below(40)};
    change(entry, ino, percent(25));
    // So many are merged, perhaps with a chunk that is not in the store yet.
    for (size_t more = percent(5) ? kMaxPatchDepth + 1 : 0; more > 0; more--)
      change(entry, ino, true);
  }

  void change(EntryWriter& entry, Ino ino, bool is_slight) {
    std::string& bytes = files_[ino];
    const std::string old = bytes;
    const bool patches = old.size() > 2000 && is_slight;
    const std::lock_guard lock(mutex_);
    if (patches) {
      // Zeros, and patches that outweigh their chunk, show whether a merge has read the right base.
      const size_t size = percent(70) ? 400 : old.size() / 3;
      bytes.replace(below(old.size() - size), size, noise(size).replace(8, 8, 8, '\0'));
    } else if (!all_chunks_.empty() && percent(15)) {
      bytes = one_of(all_chunks_).second;  // it may be dead, and about to be swept
    } else {
      bytes = noise(percent(70) ? 64 * kKiB : 1 + below(one_of({400, 60'000})));
    }
    const InodeRow row{{.ino = ino, .size = bytes.size(), .content = hash_chunk(bytes)}};
    all_chunks_[row.inode.content] = bytes;
    if (patches) {
      entry.add(
          {patch_key(row.inode.content), *make_patch(bytes, hash_chunk(old), old, bytes.size())});
    } else {
      entry.add({chunk_key(row.inode.content), bytes});
    }
    entry.add({inode_key(ino), encode(row)});
  }

  Record& make_record(bool upgrades, bool is_little = false) {
    Record& record = log_.emplace_back(Record{.first = head_ + 1});
    for (uint64_t entries = is_little ? 1 : 1 + below(3); entries > 0; entries--, head_++) {
      EntryWriter entry;
      if (upgrades) entry.add({share_key(), encode(ShareRow{.raised_to = kPacksVersion})});
      for (int files = is_little ? 0 : one_of({1, 1, 4, 8, 30}); files > 0; files--)
        change_a_file(entry);
      if (is_little) entry.add({xattrs_key(Ino::root), noise(1 + below(9000))});
      record.entries.push_back(entry.finish());
    }
    const std::string body = is_alone_ ? std::string() : cluster::body_of(record.entries);
    for (size_t at = 0; at < body.size(); at += kBlobBytes)
      record.names.push_back(
          cluster::name_for(head_, record.blobs.emplace_back(body.substr(at, kBlobBytes))));
    return record;
  }

  Status write(bool upgrades = false) {
    std::vector records{&make_record(upgrades)};
    if (percent(30)) records.push_back(&make_record(false));
    // A sequencer applies what the others hold, without waiting for its own disk.
    const bool is_late = !is_alone_ && percent(30);
    std::vector<std::function<Status()>> puts;
    for (const Record* record : records) {
      for (size_t i = 0; i < record->names.size(); i++) {
        const auto blob = cluster::Blob::own(record->names[i], record->blobs[i]);
        if (is_late) {
          blobs_->append(blob, [this](const Status& saved) {
            const std::lock_guard lock(mutex_);
            if (late_write_) late_write_ = saved;
          });
          continue;
        }
        // A follower that fails is sent the blob again, and so is one whose answer was lost.
        puts.emplace_back([this, blob, is_resent = percent(10)] {
          const Status saved = put(blob.name, blob.bytes);
          return saved && !is_resent ? saved : put(blob.name, blob.bytes);
        });
      }
    }
    count("writers that shared a pack", puts.size() > 1);
    std::vector<std::future<Status>> writers;
    writers.reserve(puts.size());
    for (const auto& put : puts) writers.push_back(std::async(std::launch::async, put));
    for (auto& writer : writers) AHEAD_TRY(writer.get());
    for (Record* record : records) {
      if (is_alone_) AHEAD_TRY(apply(*record));
      record->was_acknowledged = !is_late && !disk::has_crashed();
      if (!is_alone_) AHEAD_TRY(apply(*record));
    }
    return {};
  }

  // Enough of them, one after another, for their file to be filled in advance.
  Status write_a_little() {
    for (uint64_t left = below(30); left > 0; left--) {
      Record& record = make_record(false, true);
      AHEAD_TRY(put(record.names[0], record.blobs[0]));
      record.was_acknowledged = !disk::has_crashed();
      AHEAD_TRY(apply(record));
    }
    return {};
  }

  void save() {
    blobs_->save(BlobLog::Kind::small);
    blobs_->save(BlobLog::Kind::large);
  }

  Status put(const BlobName& name, std::string_view bytes) {
    const auto saved = std::make_shared<std::promise<Status>>();
    blobs_->append(cluster::Blob::own(name, std::string(bytes)),
                   [saved](const Status& status) { saved->set_value(status); });
    save();
    return saved->get_future().get();
  }

  Status apply(const Record& record) {
    if (is_alone_) return lone_log_->append(record.first, record.entries);
    const auto stretches = blobs_->note_committed(record.names, record.first, record.entries);
    count("stretches in the log's packs", stretches.size());
    AHEAD_TRY(store_->apply(record.first, record.entries, {}, stretches));
    return {};
  }

  Status cut_a_commit_short() {
    if (is_alone_) return {};
    count("commits cut short");
    const std::string bytes =
        noise(percent(70) ? kLeastPackedPieceBytes : 100).append(kNeverCommitted);
    return put(cluster::name_for(head_ + 1, bytes), bytes);
  }

  Status trim() {
    const auto durable = store_->flush();
    AHEAD_TRY(durable);
    if (!disk::has_crashed()) released_ = *durable;
    if (is_alone_) return lone_log_->release(*durable), Status{};
    blobs_->sweep(*durable);
    save();
    AHEAD_TRY(late_write_);
    blobs_->sweep(*durable);
    return {};
  }

  Status begin_sweep() {
    AHEAD_TRY(finish_sweep());
    // With little room, collection and migration take several rounds.
    disk::set_free_bytes(
        one_of<uint64_t>({2 * kMiB, kDiskReserveBytes + 12 * kMiB, uint64_t{1} << 40}));
    count("migrations", has_chunks_to_migrate(*store_, stop_));
    sweeping_ = std::async(std::launch::async, [this]() -> Status {
      AHEAD_TRY(sweep(*store_, stop_));
      return migrate();
    });
    return percent(50) ? finish_sweep() : write();
  }

  Status migrate() {
    bool has_more = true;  // as it stays for as long as an old view is open
    for (int round = 0; has_more && round < 5; round++) {
      const bool was_up = !disk::has_crashed() && has_chunks_to_migrate(*store_, stop_);
      AHEAD_TRY(assign(has_more, migrate_to_packs(*store_, {}, stop_)));
      count("crashes in a migration", was_up && disk::has_crashed());
    }
    return {};
  }

  Status finish_sweep() {
    if (!sweeping_.valid()) return {};
    const bool was_up = !disk::has_crashed();
    AHEAD_TRY(sweeping_.get());
    count("crashes in a sweep", was_up && disk::has_crashed());
    return snapshot_ ? read_all(*snapshot_, files_then_) : Status{};
  }

  // As a peer's copy of this store, which then comes back.
  Status replace_store_with_copy(uint64_t calls_until_a_crash) {
    const std::string copy = data_ + "/copy", returned = data_ + "/returned",
                      store = data_ + "/store";
    if (percent(50)) AHEAD_TRY(trim());
    std::future<Status> tidying;
    disk::before_linking_a_mark([&] {
      tidying = std::async(std::launch::async, &Store::tidy, store_.get());
      tidying.wait_for(std::chrono::milliseconds(5));
    });
    const Status copied = store_->checkpoint(copy);
    disk::before_linking_a_mark({});
    if (tidying.valid()) AHEAD_TRY(tidying.get());
    AHEAD_TRY(copied);
    AHEAD_TRY(finish_sweep());
    disk::set_fault(Fault::none);
    disk::crash_after(UINT64_MAX, true);
    stdfs::copy(copy, returned);
    stdfs::remove_all(copy);
    // The log's pack is then longer than the copy of it.
    const size_t copied_records = log_.size();
    if (percent(60)) AHEAD_TRY(write());
    snapshot_.reset();
    store_.reset();
    stdfs::remove_all(store);
    stdfs::rename(returned, store);
    disk::sync_all();
    disk::crash_after(calls_until_a_crash, true);
    open_store();
    count("stores copied");
    for (size_t i = copied_records; i < log_.size(); i++) AHEAD_TRY(apply(log_[i]));
    // Until a flush, new places are read under the log's name.
    if (percent(50)) AHEAD_TRY(store_->flush());
    return read_all(store_->latest(), files_);
  }

  Status rot() {
    std::vector<std::string> packs = *list_folder(data_ + "/store");
    std::erase_if(packs, [](const std::string& name) { return !pack_named(name); });
    if (packs.empty() || !may_rot_) return {};
    may_mend_ = has_rotted_ = true;
    count("packs spoiled");
    if (const auto file = open_file(data_ + "/store/" + one_of(packs), O_WRONLY)) {
      const auto at = static_cast<off_t>(below(::lseek(file->get(), 0, SEEK_END) + 1));
      AHEAD_CHECK(percent(50) ? ::ftruncate(file->get(), at) == 0
                              : ::pwrite(file->get(), "", 1, at) == 1);
    }
    if (percent(30)) AHEAD_TRY(scrub(*store_, 1e12, stop_));
    return percent(50) ? repair() : Status{};
  }

  // One reader's mishap must be enough to have the whole of that pack mended.
  Status repair() {
    const auto damaged_pack = [this](const Hash& hash) -> std::optional<PackId> {
      std::optional<Place> place;
      store_->latest().scan(chunk_key(hash), {}, [&](auto, auto value) {
        place = place_in(value);
        return false;
      });
      if (!place || store_->packs().read(hash, *place)) return std::nullopt;
      return place->pack;
    };
    AHEAD_TRY(finish_sweep());
    disk::set_fault(Fault::none);
    std::optional<PackId> met;
    for (const auto& [ino, bytes] : files_) {
      const std::optional<PackId> pack = damaged_pack(hash_chunk(bytes));
      expect(!met || pack != met, "a pack was repaired only in part");
      if (met || !pack) continue;
      met = pack;
      count("packs repaired");
      AHEAD_TRY(read_all(store_->latest(), {{ino, bytes}}));
      const std::set<PackId> damaged = store_->packs().take_damaged();
      expect(damaged.contains(*pack), "a reader kept damage to itself");
      AHEAD_TRY(scrub(*store_, 1e12, stop_, damaged));
    }
    return {};
  }

  static Status read_all(const State& state, const Files& files) {
    std::vector<std::string> keys;
    for (const auto& [ino, bytes] : files) keys.push_back(chunk_key(hash_chunk(bytes)));
    const auto values = percent(50) ? state.read_many(keys) : state.State::read_many(keys);
    for (size_t i = 0; const auto& [ino, bytes] : files) {
      const auto& value = values[i++];
      expect(value ? *value == bytes : !state.sound(), "file ", uint64_t(ino), " is wrong or lost");
    }
    count("files read", files.size());
    return state.sound() ? Status{} : Error{EIO, "the store is damaged"};
  }

  const bool is_alone_ = percent(25), may_rot_ = !is_alone_ && percent(40);
  bool has_rotted_ = false;
  std::atomic<bool> may_mend_ = false, stop_ = false;
  std::string data_ = disk::begin(below(UINT64_MAX));

  std::deque<Record> log_;
  Position head_ = 0, released_ = 0;
  Files files_, files_then_;
  std::mutex mutex_;
  std::unordered_map<Hash, std::string> all_chunks_;

  struct {
    size_t records = 0;
    Position released = 0;
  } stashed_;  // as things stood when the disk was copied

  std::optional<BlobLog> blobs_;
  Status late_write_;  // the first failure of one that nobody waited for
  std::unique_ptr<Store> store_;
  std::optional<LoneLog> lone_log_;
  std::shared_ptr<const State> snapshot_;
  std::future<Status> sweeping_;
};

}  // namespace

void simulate() {
  Server server;
  const bool has_faults = percent(65);
  for (int life = 0; life < 6; life++) {
    server.live(has_faults ? one_of({Fault::none, Fault::failed_read, Fault::corrupt_read,
                                     Fault::full, Fault::failed_sync, Fault::failed_sync_of_log,
                                     Fault::failed_sync_of_log})
                           : Fault::none);
  }
  server.check_the_end();
}

}  // namespace ahead::sim
