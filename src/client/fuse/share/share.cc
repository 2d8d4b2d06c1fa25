#include "client/fuse/share/share.h"

#include <fcntl.h>

#include <thread>

#include "base/clock.h"

namespace ahead::client::mount {

// Jobs' checkpoints may have used up RLIMIT_NPROC for a moment.
void start_when_possible(Client& client, const std::function<void()>& work) {
  try {
    std::thread(work).detach();
  } catch (const std::system_error&) {
    client.after(std::chrono::milliseconds(100),
                 [&client, work] { start_when_possible(client, work); });
  }
}

Result<Inode> Share::inode(Ino ino, bool fresh) {
  for (Inode inode;; fresh = false) {
    if (!fresh && cache_.find_inode(ino, inode)) return inode;
    AHEAD_TRY(client_.want({.kind = Want::Kind::inode, .fresh = fresh, .ino = ino}));
  }
}

Result<Inode> Share::name(Ino folder, std::string_view name) {
  const std::optional<Ino> found = cache_.find_name(folder, name);
  if (!found) return fresh_name(folder, name);
  return found == Ino::none ? Inode{} : inode(*found);
}

Result<Inode> Share::fresh_name(Ino folder, std::string_view name, const std::string& rest,
                                bool may_sketch) {
  for (Inode known;;) {
    AHEAD_TRY(client_.want({.kind = Want::Kind::name,
                            .fresh = true,
                            .ino = folder,
                            .name = std::string(name),
                            .rest = rest}));
    const std::optional<Ino> found = cache_.find_name(folder, name);
    if (found == Ino::none) return Inode{};
    if (found && is_volume_root(*found))
      return may_sketch ? sketch_of_root(*found, folder) : inode(*found, true);
    if (found && cache_.find_inode(*found, known)) return known;
  }
}

Inode Share::sketch_of_root(Ino root, Ino parent) const {
  if (Inode known; cache_.find_inode(root, known)) return known;
  Inode closed{.ino = root, .mode = S_IFDIR, .links = 2};
  closed.parent = parent;
  return closed;
}

Result<std::vector<char>> Share::listing(const Inode& folder) {
  for (std::vector<char> names;;) {
    const std::optional<Listing> listing = cache_.list(folder.ino, names);
    if (!listing || listing->version < folder.content_version) {
      AHEAD_TRY(client_.want(
          {.kind = Want::Kind::listing, .ino = folder.ino, .version = folder.content_version}));
      continue;
    }
    const bool fitted = listing->bytes <= names.size();
    names.resize(listing->bytes);
    if (fitted) return names;
  }
}

Result<Refreshed> Share::refresh(const std::vector<Ino>& inos, bool with_closes) {
  constexpr size_t kAtOnce = 2000;
  Refreshed all;
  for (std::span left(inos); !left.empty();) {
    const std::span part = left.first(std::min(left.size(), kAtOnce));
    Result<Refreshed> found =
        client_.refresh({.inos = {part.begin(), part.end()}, .with_closes = with_closes});
    AHEAD_TRY(found);
    std::ranges::copy(found->gone, std::back_inserter(all.gone));
    std::ranges::move(found->closes, std::back_inserter(all.closes));
    left = left.subspan(part.size());
  }
  return all;
}

Status Share::await_earlier_writes(Ino file) {
  while (client_.earlier_writes().has(file)) {
    const Result<Inode> answer = inode(file, true);
    if (!answer && answer.error().code == EIO) return answer.error();
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return {};
}

Share::QuotaNews Share::quota_news(Ino ino) {
  const MutexLock lock(mutex_);
  const auto found = quota_news_.find(volume_of(ino));
  return found == quota_news_.end() ? QuotaNews{} : found->second;
}

void Share::note_quota(Ino ino, const Verdict& verdict) {
  const MutexLock lock(mutex_);
  quota_news_[volume_of(ino)] = {verdict.room.has_value(), Clock::now()};
}

void Share::learn_of_quota(Ino file) {
  if (quota_news(file).heard_at != Clock::time_point()) return;
  // Only the verdict on a change tells of the room, and this one changes nothing.
  StepWriter steps;
  steps.add(Mutation{.verb = Verb::lock, .flags = Mutation::kFlock, .ino = file, .mode = F_UNLCK});
  if (const Result<Verdict> verdict = submit(std::move(steps)).get()) note_quota(file, *verdict);
}

std::future<Result<Verdict>> Share::submit(StepWriter steps, Guards guards, Expires expires,
                                           bool has_returned) {
  auto promise = std::make_shared<std::promise<Result<Verdict>>>();
  auto future = promise->get_future();
  auto stream = take_stream();
  if (!stream) {
    promise->set_value(stream.error());
    return future;
  }
  Batch batch = stream->next(std::move(steps), std::move(guards));
  batch.expires = expires;
  batch.has_returned = has_returned;
  client_.submit(std::move(batch), [this, promise, stream = *stream](Result<Verdict> verdict) {
    if (verdict) {
      if (!verdict->inodes.empty()) note_quota(verdict->inodes.back().ino, *verdict);
      give_back(stream);
    } else {
      client_.close_stream(stream.id);
    }
    promise->set_value(std::move(verdict));
  });
  return future;
}

std::chrono::nanoseconds Share::first_life() const {
  return client::first_life(client_.round_trip());
}

Deadline Share::deadline(Ino ino, std::chrono::nanoseconds life) const {
  std::optional<Date> date = client_.clock_of(ino);
  if (!date) return {};
  date->time += life.count();
  return {Expiry{*date}, surely_after(life)};
}

Status Share::change_access(const Mutation& mutation, const std::function<Status()>& attempt) {
  using namespace std::chrono_literals;
  const auto is_pending = [](const Status& made) {
    return !made && made.error().code == kWallIsChanging;
  };
  Status made = attempt();
  if (!is_pending(made)) return made;

  const auto test = [this](Mutation tested) -> Status {
    tested.flags |= Mutation::kOnlyTests;
    StepWriter steps;
    steps.add(tested);
    const Result<Verdict> verdict = submit(std::move(steps)).get();
    AHEAD_TRY(verdict);
    return passed(*verdict) ? Status() : Error{first_error(*verdict) ?: EIO};
  };
  // Beyond this, the group of some volume below is taken to be down.
  const auto patience = 15s + 8 * std::chrono::nanoseconds(client_.round_trip());
  for (const auto end = Clock::now() + patience; is_pending(made); made = attempt()) {
    if (Clock::now() > end) return Error{EBUSY};
    AHEAD_TRY(test(mutation));
    std::this_thread::sleep_for(20ms);
  }
  AHEAD_TRY(made);
  // Whoever may write to the folder may set its xattrs, and likewise ask about a touch.
  const Mutation nothing{.verb = Verb::set_attributes,
                         .flags = mutation.sets_user_xattrs() ? Mutation::kTimesAreNow : 0u,
                         .ino = mutation.ino};
  for (const auto end = Clock::now() + patience; is_pending(made = test(nothing));) {
    if (Clock::now() > end) return Error{EIO};
    std::this_thread::sleep_for(20ms);
  }
  return made;
}

Result<Stream> Share::take_stream() {
  if (const MutexLock lock(mutex_); !idle_streams_.empty()) {
    const Stream stream = idle_streams_.back();
    idle_streams_.pop_back();
    return stream;
  }
  const auto id = client_.open_stream();
  AHEAD_TRY(id);
  return Stream{*id};
}

// Batches that are still on their way may name it as a guard, and the servers take a guard that has
// ended for a lost lock.
void Share::give_back_after(Stream stream, StepWriter unlocking) {
  Batch batch = stream.next(std::move(unlocking), {});
  client_.submit(std::move(batch), [this, &client = client_, stream](Result<Verdict> verdict) {
    verdict&& passed(*verdict) ? give_back(stream) : client.close_stream(stream.id);
  });
}

void Share::give_back(Stream stream) {
  const MutexLock lock(mutex_);
  idle_streams_.push_back(stream);
}

}  // namespace ahead::client::mount
