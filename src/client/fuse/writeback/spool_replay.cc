#include "client/fuse/writeback/spool_replay.h"

#include <fcntl.h>

#include <algorithm>
#include <cinttypes>
#include <cstring>
#include <filesystem>
#include <map>
#include <span>
#include <thread>

#include "base/durable.h"
#include "base/log.h"

namespace ahead::client::mount {
namespace {

using namespace std::chrono_literals;
using Kind = SpoolRecord::Kind;
namespace files = std::filesystem;

// What one run of the daemon has left of one file's writes.
struct Leftover {
  Ino ino{};
  files::path run;
  std::map<uint64_t, std::string> paths;  // by serial
  // For as long as some of the writes may yet be sent, these make the mount and jobs wait.
  std::vector<std::shared_ptr<void>> holds;
  Clock::time_point found_at = Clock::now();
  int trouble = 0;  // the error that was logged last

  // For a replay's own records. It is read last.
  std::string progress() const { return run / concat(uint64_t(ino), "-", UINT64_MAX); }
};

struct SpooledWrite {
  SpoolRecord record;
  std::string bytes;
  bool has_returned = false, may_be_sent = false;
  std::optional<std::string> base;
  std::optional<Time> follows;
  std::vector<Time> times;  // with which it has been sent
};

struct Spooled {
  std::vector<SpooledWrite> writes;
  Time may_arrive_until = 0;
  std::vector<SignedHandle> handles;
};

void note_progress(std::span<SpooledWrite> writes, const SpoolRecord& note,
                   std::string_view bytes) {
  for (SpooledWrite& write : writes) {
    if (write.record.number != note.number || write.record.time != note.time) continue;
    if (note.kind == Kind::resending) write.times.push_back(Time(note.offset));
    if (note.kind == Kind::resent_up_to) write.base = bytes;
  }
}

// If the machine has been restarted, no caller is left to have seen its write fail.
Status read_batch(const std::string& path, bool is_of_this_boot, Spooled& spooled) {
  std::vector<SpooledWrite>& writes = spooled.writes;
  const Result<std::string> content = read_file(path);
  AHEAD_TRY(content);
  const size_t first = writes.size();
  decltype(SpooledWrite::base) base;
  std::optional<Time> follows;
  SpoolRecord record;
  for (std::string_view rest = *content; rest.size() >= sizeof record;) {
    std::memcpy(&record, rest.data(), sizeof record);
    const std::string_view bytes = rest.substr(sizeof record, record.length);
    if (record.checksum != record.checksum_with(bytes)) break;
    rest.remove_prefix(sizeof record + bytes.size());
    if (record.kind == Kind::base) {
      base = bytes;
    } else if (record.kind == Kind::resending || record.kind == Kind::resent_up_to) {
      note_progress(writes, record, bytes);
    } else if (record.kind == Kind::follows) {
      follows = record.time;
    } else if (record.kind == Kind::sending) {
      spooled.may_arrive_until = std::max(spooled.may_arrive_until, record.time);
    } else if (record.kind == Kind::handles) {
      if (auto handles = decode<std::vector<SignedHandle>>(bytes))
        spooled.handles = std::move(*handles);
    } else if (record.kind != Kind::answer) {
      writes.push_back({.record = record,
                        .bytes = std::string(bytes),
                        .has_returned = record.kind == Kind::write && !is_of_this_boot,
                        .times = {record.time}});
    } else if (writes.size() > first && record.number >= writes[first].record.number) {
      const size_t index = first + (record.number - writes[first].record.number);
      if (index < writes.size()) writes[index].has_returned = true;
    }
  }
  if (writes.size() > first) writes[first].base = base, writes[first].follows = follows;
  const bool is_withheld = path.ends_with(SpoolFile::kWithheld);
  for (SpooledWrite& write : std::span(writes).subspan(first))
    write.may_be_sent = !is_withheld && !(write.record.flags & SpoolRecord::kUnderLock);
  return {};
}

// The kernel lets one write at a time through, so all but the last have ended, even if the caller
// was killed before its answer. To pass one over would leave a gap in the file.
void note_implied_answers(std::vector<SpooledWrite>& writes) {
  SpooledWrite* earlier = nullptr;
  for (SpooledWrite& write : writes) {
    if (write.record.kind != Kind::write) continue;
    if (earlier) earlier->has_returned = true;
    earlier = &write;
  }
}

bool is_next(const SpooledWrite& write, const Inode& file) {
  return (write.base && write.base == SpoolRecord::base_of(file)) ||
         (file.mtime == file.ctime && write.follows == file.mtime);
}

// How many of the writes the file has. Nothing if somebody else may have changed it since.
std::optional<size_t> count_saved(std::span<const SpooledWrite> writes, const Inode& file) {
  for (size_t count = writes.size(); count-- > 0;) {
    const SpooledWrite& write = writes[count];
    if (file.mtime == file.ctime && std::ranges::count(write.times, file.mtime) > 0)
      return count + 1;
    if (is_next(write, file)) return count;
  }
  return std::nullopt;
}

// A power cut can leave a gap, and what follows that may be built on what is missing.
size_t count_sendable(std::span<const SpooledWrite> writes) {
  size_t count = 0;
  for (const SpooledWrite& write : writes) {
    if (write.record.number != writes[0].record.number + count || !write.may_be_sent) break;
    count++;
  }
  return count;
}

// Returns how many of them were saved. They get the time of now, so that `make` sees the change.
Result<size_t> send(Share& share, Inode file, std::span<const SpooledWrite> writes,
                    const Leftover& leftover) {
  // Without these notes, the next daemon would only set aside more than it need.
  const auto note = [&](Kind kind, const SpoolRecord& write, Time time, std::string_view base) {
    SpoolRecord record{
        .kind = kind, .number = write.number, .offset = uint64_t(time), .time = write.time};
    const Result<Fd> notes = open_file(leftover.progress(), O_WRONLY | O_APPEND | O_CREAT);
    if (notes && record.append_to(*notes, base) && kind == Kind::resending) fsync(notes->get());
  };
  for (size_t saved = 0, next = 0;; saved = next) {
    Time time = 0;
    StepWriter steps;
    steps.add(guess_about(file, Aspect::content));
    for (; next < writes.size() && steps.size() < kBatchTargetBytes &&
           steps.count() < kBatchTargetScatteredWrites;
         next++) {
      const SpoolRecord& record = writes[next].record;
      const bool appends = record.flags & SpoolRecord::kAppends;
      if (!writes[next].has_returned) continue;
      steps.add(Mutation{.verb = Verb::write,
                         .flags = (appends ? Mutation::kAppend : 0u) |
                                  (record.flags & SpoolRecord::kAtEnd ? Mutation::kAtEnd : 0u),
                         .time = time = std::max(time + 1, share.client().now()),
                         .ino = file.ino,
                         .offset = appends ? 0 : record.offset,
                         .data = writes[next].bytes});
    }
    if (steps.count() == 1) return next;
    note(Kind::resending, writes[next - 1].record, time, {});
    const Result<Verdict> verdict = share.submit(std::move(steps), {}, {}, true).get();
    AHEAD_TRY(verdict);
    // The change may be the old daemon's own batch, which has arrived after all.
    if (!passed(*verdict) && saved == 0 && first_error(*verdict) == 0) return Error{EAGAIN};
    if (!passed(*verdict)) return saved;
    const auto changed = std::ranges::find(verdict->inodes, file.ino, &Inode::ino);
    if (changed == verdict->inodes.end()) return next;
    file = *changed;
    if (next < writes.size())
      note(Kind::resent_up_to, writes[next].record, 0, SpoolRecord::base_of(file));
  }
}

Status set_aside(const Leftover& leftover, std::span<const SpooledWrite> writes) {
  // A daemon that dies while it removes the spool leaves fewer writes, which must not replace
  // these.
  SetAside aside(leftover.ino, leftover.run, leftover.paths.begin()->first);
  for (const SpooledWrite& write : writes) {
    if (write.has_returned)
      AHEAD_TRY(
          aside.add(write.record.flags & SpoolRecord::kAppends, write.record.offset, write.bytes));
  }
  AHEAD_TRY(
      aside.finish("they are from before the restart, and the file has changed, is out of reach or "
                   "was locked, or they were another user's or had failed"));
  return {};
}

Result<Spooled> read_all(Leftover& leftover) {
  if (access(leftover.progress().c_str(), F_OK) == 0)
    leftover.paths[UINT64_MAX] = leftover.progress();
  const bool is_of_this_boot =
      leftover.run.filename().string().starts_with(WriteSpool::this_boot());
  Spooled all;
  for (const auto& [serial, path] : leftover.paths)
    AHEAD_TRY(read_batch(path, is_of_this_boot, all));
  note_implied_answers(all.writes);
  return all;
}

void hold_up_users(Client& client, Leftover& leftover) {
  Result<Spooled> spooled = read_all(leftover);
  // Whoever waited for a spool that cannot be read might wait for ever.
  if (!spooled) return;
  leftover.holds = {client.earlier_writes().add(leftover.ino, std::move(spooled->handles)),
                    client.note_unsaved_writes(leftover.ino)};
}

// A killed daemon's socket goes on sending. The tenth is for the error of our clock. Should that
// have been set back, no batch lived longer than from the first write to the last deadline.
bool may_yet_arrive(const Client& client, const Leftover& leftover, const Spooled& spooled) {
  const Time until = spooled.may_arrive_until + kSecond / 10;
  return client.now() < until && !spooled.writes.empty() &&
         Clock::now() <
             leftover.found_at + std::chrono::nanoseconds(until - spooled.writes[0].record.time);
}

Status replay(Share& share, Leftover& leftover) {
  if (leftover.holds.empty()) hold_up_users(share.client(), leftover);
  const Result<Spooled> all = read_all(leftover);
  if (!all) return leftover.holds.clear(), all.error();
  if (may_yet_arrive(share.client(), leftover, *all)) return Error{EAGAIN};
  std::span<const SpooledWrite> left = all->writes;
  const Result<Inode> file = share.inode(leftover.ino, true);
  if (!file && file.error().code == EIO) return file.error();
  const bool is_own = leftover.run.filename().string().ends_with(concat("-", share.user().uid));
  const std::optional<size_t> saved = file && is_own ? count_saved(left, *file) : std::nullopt;
  if (!saved) {
    // A write has a base only once all before it have been judged.
    const auto last = std::find_if(left.rbegin(), left.rend(),
                                   [](const SpooledWrite& write) { return bool(write.base); });
    if (last != left.rend()) left = left.last(last - left.rbegin() + 1);
  } else {
    // The last that was saved shows whether the first of the rest follows it.
    const bool follows = *saved == left.size() || left[*saved].base ||
                         is_next(left[*saved], *file) ||
                         left[*saved].record.number == left[*saved - 1].record.number + 1;
    left = left.subspan(*saved);
    const bool may_send = follows && !share.client().follows_a_loss();
    const Result<size_t> sent =
        send(share, *file, left.first(may_send ? count_sendable(left) : 0), leftover);
    AHEAD_TRY(sent);
    if (*sent > 0)
      log_info("sent the writes to inode ", uint64_t(leftover.ino), " from before the restart");
    left = left.subspan(*sent);
  }
  leftover.holds.clear();
  AHEAD_TRY(set_aside(leftover, left));
  for (const auto& [serial, path] : leftover.paths) AHEAD_TRY(remove_tree(path));
  AHEAD_TRY(remove_tree(leftover.progress()));
  rmdir(leftover.run.c_str());  // after its last file
  return {};
}

// What cannot be listed stays where it is, for the next daemon.
std::vector<std::string> names_in(const std::string& folder) {
  Result<std::vector<std::string>> names = list_folder(folder);
  if (!names) log_warning("cannot look for unsaved writes: ", names.error().message);
  return names ? std::move(*names) : std::vector<std::string>();
}

std::map<VolumeId, std::vector<Leftover>> find_leftovers(const std::string& folder) {
  std::map<VolumeId, std::vector<Leftover>> found;
  if (access(folder.c_str(), F_OK) < 0 && errno == ENOENT) return found;
  for (const std::string& run_name : names_in(folder)) {
    const std::string run = concat(folder, "/", run_name);
    if (rmdir(run.c_str()) == 0) continue;
    std::map<Ino, std::map<uint64_t, std::string>> paths;
    for (const std::string& name : names_in(run)) {
      uint64_t ino = 0, serial = 0;
      if (std::sscanf(name.c_str(), "%" SCNu64 "-%" SCNu64, &ino, &serial) == 2)
        paths[Ino{ino}][serial] = concat(run, "/", name);
    }
    for (auto& [ino, its] : paths) found[volume_of(ino)].push_back({ino, run, std::move(its)});
  }
  return found;
}

}  // namespace

SpoolReplay::~SpoolReplay() {
  stop_.request_stop();
  const auto goes_on = [](const auto& volume) {
    return volume.wait_for(0s) != std::future_status::ready;
  };
  if (std::ranges::any_of(volumes_, goes_on)) share_.client().stop();
}

void SpoolReplay::replay_all(std::function<bool()> try_all) {
  for (auto pause = 100ms; !try_all();
       pause = std::min<std::chrono::milliseconds>(pause * 5 / 4, 5s)) {
    for (const auto end = Clock::now() + pause; Clock::now() < end;
         std::this_thread::sleep_for(50ms)) {
      if (stop_.stop_requested()) return;
    }
  }
  const std::lock_guard lock(mutex_);
  if (--volumes_left_ == 0) barrier_.reset();
}

void SpoolReplay::fail_syncfs() {
  const std::lock_guard lock(mutex_);
  if (barrier_) std::exchange(barrier_, nullptr)->error = EIO;
}

void SpoolReplay::hold_up_syncfs(SyncBarriers& barriers) {
  std::unique_lock lock(mutex_);
  if (volumes_left_ > 0) barrier_ = barriers.barrier_for_a_write();
  if (!barrier_) return;
  const uint64_t node = barrier_->node;
  lock.unlock();
  barriers.await(node);
}

SpoolReplay::SpoolReplay(Client& client, const std::string& clients_folder) : share_(client) {
  const std::string folder = WriteSpool::folder_in(clients_folder);
  std::map<VolumeId, std::vector<Leftover>> found = find_leftovers(folder);
  if (!found.empty() && client.is_read_only()) {
    log_warning("writes from before the restart stay in ", folder,
                " until the client is started without `read_only`");
    return;
  }
  const auto is_done = [this](Leftover& leftover) {
    const Status done = replay(share_, leftover);
    if (done || done.error().code == EAGAIN) return bool(done);
    if (std::exchange(leftover.trouble, done.error().code) != done.error().code)
      log_warning("cannot yet send writes from before the restart: ", done.error().message);
    fail_syncfs();
    return false;
  };
  volumes_left_ = found.size();
  for (auto& [volume, leftovers] : found) {
    for (Leftover& leftover : leftovers) hold_up_users(client, leftover);
    auto try_all = [is_done, left = std::move(leftovers)]() mutable {
      for (auto at = left.begin(); at != left.end();) at = is_done(*at) ? left.erase(at) : at + 1;
      return left.empty();
    };
    volumes_.push_back(
        std::async(std::launch::async, &SpoolReplay::replay_all, this, std::move(try_all)));
  }
  client.let_jobs_know();
  auto next = found.begin();
  for (const auto& volume : volumes_) {
    const Ino root = root_of(next++->first);
    const auto least = Clock::now() + 5s;
    while (volume.wait_for(100ms) != std::future_status::ready &&
           (Clock::now() < least || !client.is_cut_off(root)) && Clock::now() < least + 55s)
      continue;
  }
}

}  // namespace ahead::client::mount
