#include "server/volumes/sleep.h"

#include <ranges>

#include "fs/content/chunk.h"

namespace ahead::server::volumes {
namespace {

using namespace std::chrono_literals;
using cluster::Slumber;

// Long enough for whoever has asked for a volume to connect, and for peers to hear of a change.
constexpr auto kMoment = 1s;

// The list is in the order of ids.
const Slumber* find_in(const std::vector<Slumber>& list, VolumeId id, uint32_t generation) {
  const auto found = std::ranges::lower_bound(list, id, {}, &Slumber::id);
  return found != list.end() && found->id == id && found->generation == generation ? &*found
                                                                                   : nullptr;
}

}  // namespace

bool Sleep::ask_for(VolumeId id, Clock::time_point now, Asker asker) {
  constexpr size_t kMostForServers = 4;  // times `awake_volumes`
  const std::lock_guard lock(mutex_);
  const auto found = volumes_.find(id);
  if (found == volumes_.end()) return false;
  Volume& volume = found->second;
  volume.asked_at = now;
  volume.is_ready = false;
  if (volume.stage == Stage::open || volume.is_wanted) return false;
  const auto is_for_server = [](const Volume& one) {
    return one.is_wanted ||
           (one.stage == Stage::open && one.signs.last_used == Clock::time_point());
  };
  if (asker == Asker::server &&
      size_t(std::ranges::count_if(volumes_ | std::views::values, is_for_server)) >=
          kMostForServers * std::max<size_t>(settings_.awake_volumes, 8))
    return false;
  return volume.is_wanted = true;
}

bool Sleep::knows(const Facts& volume) const {
  const std::lock_guard lock(mutex_);
  const auto found = volumes_.find(volume.id);
  return found != volumes_.end() && found->second.facts.generation == volume.generation;
}

void Sleep::add(const Facts& volume, std::optional<SleepNote> note, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  volumes_[volume.id] = {.facts = volume, .note = std::move(note), .since = now};
}

std::set<VolumeId> Sleep::plan(const std::vector<Facts>& volumes, FoundingId founding,
                               Clock::time_point now, Time time_of_day) {
  const std::lock_guard lock(mutex_);
  if (volumes.size() != volumes_.size()) {
    std::erase_if(volumes_, [&](const auto& one) {
      return !std::ranges::binary_search(volumes, one.first, {}, &Facts::id);
    });
  }
  std::set<VolumeId> open;
  size_t errands = 0, chores = 0;
  for (const Volume& volume : volumes_ | std::views::values) {
    if (volume.stage != Stage::open) continue;
    open.insert(volume.facts.id);
    errands += volume.purpose == Purpose::errand;
    chores += volume.purpose == Purpose::chores;
  }
  const auto has_come = [&](Time time) { return time != 0 && time <= time_of_day; };
  for (const Facts& facts : volumes) {
    Volume& volume = volumes_.at(facts.id);
    volume.facts = facts;
    if (volume.note && volume.note->founding != founding) volume.note.reset();
    if (volume.stage != Stage::closed) continue;
    // What nobody waits for is done a few volumes at a time.
    const bool has_errand =
        !volume.note || volume.is_behind || facts.is_doubted || has_come(volume.note->due_at);
    const size_t share = std::max<size_t>(settings_.awake_volumes / 4, 1);
    if (facts.must_stay_awake || (volume.is_wanted && may_open_another(open.size(), now))) {
      volume.purpose = Purpose::use;
    } else if (has_errand && (open.size() < settings_.awake_volumes || errands < share)) {
      volume.purpose = Purpose::errand, errands++;
    } else if (!has_errand && has_come(volume.note->chores_at) && chores < share) {
      volume.purpose = Purpose::chores, chores++;
    } else {
      continue;
    }
    volume.slept = now - std::exchange(volume.since, now);
    volume.stage = Stage::open;
    volume.signs = {};
    volume.is_wanted = volume.is_ready = volume.has_done_chores = false;
    open.insert(facts.id);
  }
  open_ = open.size();
  return open;
}

// A client that starts with a thousand volumes in its cache asks for them all at once. At this pace
// the first are asleep again before the last are open.
bool Sleep::may_open_another(size_t open, Clock::time_point now) {
  if (open < 2 * settings_.awake_volumes) return true;
  if (next_in_crowd_ > now) return false;
  next_in_crowd_ =
      std::max(next_in_crowd_, now - 200ms) + Clock::duration(kMoment) / settings_.awake_volumes;
  return true;
}

Sleep::Slept Sleep::slept(VolumeId id) const {
  const std::lock_guard lock(mutex_);
  const auto found = volumes_.find(id);
  if (found == volumes_.end() || !found->second.note) return {};
  return {found->second.note->status.applied, found->second.slept};
}

void Sleep::observe(VolumeId id, const Signs& signs, const std::function<bool()>& do_chores,
                    Clock::time_point now) {
  std::unique_lock lock(mutex_);
  Volume& volume = volumes_.at(id);
  if (volume.stage != Stage::open) return;
  volume.signs = signs;
  // From here on its store speaks for itself, which may have turned out to be damaged.
  if (now - volume.since > 3 * kMoment) volume.is_compared = false;
  const bool was_used = signs.last_used != Clock::time_point();
  if (was_used) volume.purpose = Purpose::use;
  // After a restart nobody knows when it was last used.
  const Clock::time_point used = was_used || volume.note ? signs.last_used : volume.since;
  const bool is_hurried = is_crowded() || volume.facts.is_deleted || used == Clock::time_point();
  const auto is_quiet = [&] {
    return !signs.is_needed && !volume.facts.must_stay_awake && !volume.facts.is_doubted &&
           now - std::max({used, volume.since, volume.asked_at}) >= kMoment &&
           (is_hurried || now - used >= settings_.after);
  };
  const bool puts_chores_off = is_crowded() && volume.purpose != Purpose::chores;
  const bool does_chores = is_quiet() && !puts_chores_off;
  lock.unlock();
  const bool is_done = does_chores && do_chores();
  lock.lock();
  if (volume.stage != Stage::open) return;
  volume.has_done_chores = is_done;
  volume.is_ready = is_quiet() && (is_done || puts_chores_off);
}

std::optional<bool> Sleep::is_dozing(VolumeId id) const {
  const std::lock_guard lock(mutex_);
  const auto found = volumes_.find(id);
  if (found == volumes_.end() || found->second.stage != Stage::dozing) return std::nullopt;
  return found->second.has_done_chores;
}

// A server that wakes a volume for its chores wakes it on the others, which may put theirs off. If
// that brought theirs forward, they would wake each other without end.
Time Sleep::put_off_chores(const VolumeStatus& status, Time soon) const {
  const std::lock_guard lock(mutex_);
  const std::optional<SleepNote>& last = volumes_.at(status.id).note;
  if (!last || last->status.content_bytes != status.content_bytes ||
      last->status.used_bytes != status.used_bytes || last->status.snapshots != status.snapshots)
    return soon;
  return last->chores_at == 0 ? 0 : std::max(last->chores_at, soon);
}

void Sleep::fall_asleep(VolumeId id, std::optional<SleepNote> note, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Volume& volume = volumes_.at(id);
  volume.note = std::move(note);
  volume.stage = Stage::closed;
  volume.since = now;
  volume.is_compared = true;
  volume.is_behind = false;
}

bool Sleep::is_current(VolumeId id) const {
  const std::lock_guard lock(mutex_);
  const Volume& volume = volumes_.at(id);
  return volume.stage == Stage::dozing || (volume.note && volume.is_compared && !volume.is_behind);
}

bool Sleep::has_reason_to_ask() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(volumes_ | std::views::values, [](const Volume& volume) {
    return volume.stage != Stage::open || (volume.is_ready && volume.signs.is_sequencer);
  });
}

std::vector<Slumber> Sleep::sleepers() const {
  std::vector<Slumber> all;
  for (const auto& [id, volume] : volumes_) {
    if (volume.stage == Stage::closed && volume.note)
      all.push_back({id, volume.facts.generation, volume.note->status.applied});
  }
  return all;
}

Hash Sleep::digest() const {
  const std::lock_guard lock(mutex_);
  return hash_chunk(encode(sleepers()));
}

std::vector<Slumber> Sleep::hear(const std::vector<cluster::Slumbers>& peers, bool are_whole,
                                 Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  std::vector<Slumber> tired;
  for (auto& [id, volume] : volumes_) {
    const Slumber own{id, volume.facts.generation, volume.signs.applied, true};
    bool are_all_ready = volume.is_ready && volume.signs.is_sequencer;
    for (const cluster::Slumbers& peer : peers) {
      const Slumber* const awake = find_in(peer.awake, id, own.generation);
      are_all_ready &= awake && *awake == own;
      if (volume.stage != Stage::closed) continue;
      // The answer may be from just before the peer was told to sleep too.
      volume.is_wanted |= awake && (!volume.is_compared || now - volume.since > kMoment / 2);
      const Slumber* const theirs = awake ?: find_in(peer.asleep, id, own.generation);
      volume.is_behind |= theirs && volume.note && theirs->applied > volume.note->status.applied;
    }
    volume.is_compared |= are_whole && volume.stage == Stage::closed;
    if (volume.stage == Stage::open && are_all_ready) tired.push_back(own);
  }
  return tired;
}

cluster::Slumbers Sleep::answer(const cluster::AskSlumbers& question) {
  const std::lock_guard lock(mutex_);
  cluster::Slumbers all;
  for (auto& [id, volume] : volumes_) {
    if (volume.stage != Stage::open) continue;
    const Slumber own{id, volume.facts.generation, volume.signs.applied, volume.is_ready};
    const Slumber* const told = find_in(question.put_to_bed, id, own.generation);
    if (told && *told == own && own.is_ready) {
      volume.stage = Stage::dozing;
    } else {
      all.awake.push_back(own);
    }
  }
  if (!question.asleep) return all;
  all.asleep = sleepers();
  all.is_alike = hash_chunk(encode(all.asleep)) == *question.asleep;
  if (all.is_alike) all.asleep.clear();
  return all;
}

std::vector<VolumeStatus> Sleep::statuses() const {
  const std::lock_guard lock(mutex_);
  std::vector<VolumeStatus> all;
  for (const auto& [id, volume] : volumes_) {
    if (volume.stage != Stage::closed) continue;
    if (volume.note && !volume.is_behind) {
      all.push_back(volume.note->status);
    } else {
      all.push_back(
          {.id = id, .generation = volume.facts.generation, .trouble = "it has yet to catch up"});
    }
  }
  return all;
}

}  // namespace ahead::server::volumes
