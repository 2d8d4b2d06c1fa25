#include "server/sequencer/backdating.h"

#include <span>

#include "fs/blocks.h"
#include "fs/free_space.h"

namespace ahead::server {
namespace {

Time to_time(Clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

// Without carries, since a FactKey has lost two of its fact's bits.
ReadTimes::Fact with_use(uint8_t use, ReadTimes::Fact fact) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  return ReadTimes::Fact{static_cast<uint64_t>(fact) ^ use * kOdd};
}

ReadTimes::Fact fact_of(uint8_t use, Ino ino, std::string_view name) {
  return with_use(use, ReadTimes::fact_of(ino, name));
}

// False, with no visit, unless it is a write at an offset. A block's number serves as a name.
bool for_each_block(const Mutation& write, auto visit) {
  if (write.verb != Verb::write || write.is_append() || write.data.empty()) return false;
  const uint64_t last = (write.offset + write.data.size() - 1) / kBlockBytes;
  for (uint64_t block = write.offset / kBlockBytes; block <= last; block++)
    visit(std::string_view(reinterpret_cast<const char*>(&block), sizeof block));
  return true;
}

}  // namespace

void Backdating::set_clock(Clock::time_point now) {
  now_.time = to_time(now);
  if (!uses_) uses_.emplace(kReadTimeBuckets, 0);
}

void Backdating::distrust_until(Clock::time_point end) { known_since_ = to_time(end); }

void Backdating::note_lock(Ino ino) {
  note(Use::lock, ino, {}, StreamId{});
  if (uses_) uses_->flush();
}

void Backdating::note_stat_of_folder(Ino folder, StreamId reader) {
  note(Use::status, folder, {}, reader);
  if (uses_) uses_->flush();
}

void Backdating::note_tree(Ino top) {
  note(Use::tree, top, {}, StreamId{});
  if (uses_) uses_->flush();
  last_tree_ = now_.time;
}

void Backdating::note_hold(StreamId holder, std::span<const Guess> guesses, Time length) {
  if (!uses_ || length == 0) return;
  const auto hold = [&](Use use, Ino ino, std::string_view name = {}) {
    uses_->note(fact_of(static_cast<uint8_t>(use), ino, name), holder, now_.time + length);
  };
  for (const Guess& guess : guesses) {
    if (guess.aspect == kFreeSpace) {
      hold(Use::space, Ino::root);
      continue;
    }
    if (guess.aspect != Aspect::content) hold(Use::access, guess.ino);
    if (guess.aspect == Aspect::attributes) hold(Use::status, guess.ino);
    if (guess.aspect == Aspect::content || guess.aspect == Aspect::name)
      hold(Use::held, guess.ino, guess.name);
  }
  uses_->flush();
}

ReadTimes::Fact Backdating::of_access(ReadTimes::Fact fact) {
  return with_use(static_cast<uint8_t>(Use::access), fact);
}

// For a file that is as good as Use::status and Use::access: any change to it asks about all three.
ReadTimes::Fact Backdating::of_hold(ReadTimes::Fact fact) {
  return with_use(static_cast<uint8_t>(Use::held), fact);
}

void Backdating::note(Use use, Ino ino, std::string_view name, StreamId by) {
  if (uses_) uses_->note(fact_of(static_cast<uint8_t>(use), ino, name), by, now_.time);
}

Time Backdating::last(Use use, Ino ino, std::string_view name, StreamId except) const {
  return uses_->last_read(fact_of(static_cast<uint8_t>(use), ino, name), except);
}

DateCheck::DateCheck(Backdating& backdating, const Submitter& submitter, const Batch& batch,
                     std::optional<Time> converted, std::optional<Time> converted_alive_at)
    : all_(backdating),
      submitter_(submitter),
      alive_at_(batch.alive_at),
      known_versions_(batch.known_versions),
      waits_for_turn_(batch.waits_for_turn) {
  if (converted_alive_at) alive_at_ = Date{all_.now_.epoch, *converted_alive_at, all_.now_.volume};
  if (!batch.date || batch.dated_steps == 0) return;
  const bool is_ours =
      batch.date->volume == all_.now_.volume && batch.date->epoch == all_.now_.epoch;
  const Time date = converted.value_or(batch.date->time);
  if (all_.uses_ && (is_ours || converted) && date >= all_.known_since_) {
    date_ = date;
    dated_steps_ = batch.dated_steps;
  } else if (StepReader(batch.steps).next()) {
    late_.push_back({0, Conflict::kTooEarly});
  }
}

DateCheck::~DateCheck() {
  if (all_.uses_) all_.uses_->flush();
}

void DateCheck::note_if_made(Use use, Ino ino, std::string_view name) {
  std::vector<ReadTimes::Fact>& facts = use >= Use::arrived ? arrivals_ : changes_;
  const ReadTimes::Fact fact = fact_of(static_cast<uint8_t>(use), ino, name);
  if (facts.empty() || facts.back() != fact) facts.push_back(fact);
}

void DateCheck::note_change(const Mutation& mutation, Ino file) {
  if (changed_files_.empty() || changed_files_.back() != file) {
    note_if_made(Use::change, file);
    note_if_made(Use::arrived, file);
  }
  if (!for_each_block(mutation, [&](auto block) { note_if_made(Use::block, file, block); }))
    note_if_made(Use::reshaped, file);
  changed_files_.push_back(file);
  continues_write_ |= mutation.has(Mutation::kContinues);
}

void DateCheck::commit(Time first_arrival) {
  // ReadTimes rounds an earlier stream's time up by what is left of a microsecond. That would put a
  // change after the date in its own verdict, so that it overtook its client's next batches.
  first_arrival -= first_arrival % kMicrosecond;
  for (const ReadTimes::Fact change : arrivals_)
    all_.uses_->note(change, submitter_.reader, first_arrival);
  for (const ReadTimes::Fact change : changes_)
    all_.uses_->note(change, submitter_.reader, all_.now_.time);
}

void DateCheck::judge(uint32_t step, Time last_touch) {
  if (last_touch <= date_ || late_.size() == kMaxFactsPerVerdict) return;
  // A hold counts as a read until it ends.
  late_.push_back({step, last_touch > all_.now_.time ? Conflict::kTooEarly : Conflict::kLate});
}

void DateCheck::check(uint32_t step, const Guess& guess) {
  if (guess.aspect == kFreeSpace) {
    note(Use::space, Ino::root);
    if (step < dated_steps_) judge(step, last(Use::refilled, Ino::root));  // it may have come back
  }
  if (guess.aspect == Aspect::access) note(Use::access, guess.ino);
  if (guess.aspect != Aspect::name) return;
  const bool is_dated = step < dated_steps_;
  if (std::exchange(searched_, guess.ino) != guess.ino) {
    note(Use::access, guess.ino);
    searched_has_restored_names_ = is_dated && last(Use::restored, guess.ino) > date_;
    searched_has_its_mode_since_ = is_dated ? last(Use::new_mode, guess.ino) : 0;
  }
  if (!is_dated) return;
  const Time restored =
      searched_has_restored_names_ ? last(Use::restored, guess.ino, guess.name) : 0;
  judge(step, std::max(restored, searched_has_its_mode_since_));
}

bool DateCheck::note_search(Ino folder) {
  note(Use::access, folder);
  return dated_steps_ > 0 &&
         std::max(last(Use::restored, folder), last(Use::new_mode, folder)) > date_;
}

void DateCheck::check_new_space(uint32_t step) {
  if (step < dated_steps_) judge(step, last(Use::space, Ino::root));
  note_if_made(Use::refilled, Ino::root);
}

void DateCheck::note_stat_of_folder(Ino folder) { note(Use::status, folder); }

void DateCheck::note_attempt(const Mutation& mutation) {
  if (mutation.verb > Verb::rename) return;
  note(Use::access, mutation.folder);
  if (!mutation.name.empty()) note(Use::name, mutation.folder, mutation.name);
  if (mutation.verb != Verb::rename) return;
  note(Use::access, mutation.to_folder);
  note(Use::name, mutation.to_folder, mutation.to_name);
}

void DateCheck::note_emptiness_asked(Ino folder) { note(Use::name, folder); }

Time DateCheck::last_touch_of_name(Ino folder, std::string_view name) const {
  return std::max({all_.timestamps_.last_read(folder, name, submitter_),
                   last(Use::name, folder, name), last(Use::held, folder, name)});
}

Time DateCheck::last_touch(const Mutation& mutation, const Plan& plan) const {
  if (mutation.verb == Verb::lock) return last(Use::lock, mutation.ino);
  Time latest = 0;
  const auto raise = [&](Time time) { latest = std::max(latest, time); };
  if (plan.sets_name) raise(last_touch_of_name(mutation.folder, mutation.name));
  if (plan.sets_to_name) raise(last_touch_of_name(mutation.to_folder, mutation.to_name));
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    if (touch.role == Touch::Role::created || touch.ino == newest_) continue;
    raise(all_.timestamps_.last_read(touch.ino, {}, submitter_));
    raise(last(Use::held, touch.ino));
    raise(last(touch.role == Touch::Role::folder ? Use::name : Use::change, touch.ino));
    if (touch.role == Touch::Role::folder) raise(last(Use::new_mode, touch.ino));
    raise(last(Use::status, touch.ino));
    if (touch.role == Touch::Role::folder)
      raise(all_.timestamps_.last_read(touch.ino, PastRead::kStatus, submitter_));
    if (touch.changes_access || touch.parent != Ino::none) raise(last(Use::access, touch.ino));
  }
  return latest;
}

bool DateCheck::is_overtaken(uint32_t step, const Mutation& mutation, const Plan& plan,
                             StateCache& state) const {
  if (!alive_at_ || !all_.uses_ || mutation.verb == Verb::lock || mutation.is_append())
    return false;
  // A date lies in the future if this clock has stood still since the client last read it.
  const Date& now = all_.now_;
  const bool can_judge = alive_at_->volume == now.volume && alive_at_->epoch == now.epoch &&
                         alive_at_->time <= now.time;
  return std::any_of(plan.touches, plan.touches + plan.touch_count, [&](const Touch& touch) {
    if (touch.role == Touch::Role::created || touch.role == Touch::Role::folder) return false;
    if (can_judge) return last_change_under(mutation, touch.ino) > alive_at_->time;
    const InodeRow* const row = state.find(touch.ino);
    return !row || !std::ranges::binary_search(known_versions_,
                                               KnownVersion{step, touch.ino, row->inode.version});
  });
}

// Machines that fill their own parts of one file overwrite nothing, and need not take turns.
Time DateCheck::last_change_under(const Mutation& mutation, Ino file) const {
  const Time any = last(Use::arrived, file);
  if (!waits_for_turn_) return any;
  Time under = last(Use::reshaped, file);
  const auto raise = [&](auto block) { under = std::max(under, last(Use::block, file, block)); };
  return for_each_block(mutation, raise) ? std::min(any, under) : any;
}

Time DateCheck::last_read_of_a_tree_above(const Plan& plan, StateCache& state) {
  if (all_.last_tree_ <= date_) return 0;
  std::vector<Ino> unvisited;
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    if (touch.role != Touch::Role::created) unvisited.push_back(touch.ino);
  }
  Time latest = 0;
  while (!unvisited.empty()) {
    const Ino ino = unvisited.back();
    unvisited.pop_back();
    if (!climbed_.insert(ino).second) continue;
    latest = std::max(latest, last(Use::tree, ino));
    const InodeRow* const row = is_volume_root(ino) ? nullptr : state.find_within_budget(ino);
    if (!row) continue;
    for (const Home& home : row->homes) unvisited.push_back(home.folder);
  }
  return latest;
}

void DateCheck::check(uint32_t step, const Mutation& mutation, const Plan& plan,
                      StateCache& state) {
  if (step < dated_steps_ && !mutation.has(Mutation::kUndated))
    judge(step, std::max(last_touch(mutation, plan), last_read_of_a_tree_above(plan, state)));
  if (overtaken_.size() < kMaxFactsPerVerdict && is_overtaken(step, mutation, plan, state))
    overtaken_.push_back({step, Conflict::kOvertaken});
  if (mutation.verb == Verb::lock) return note(Use::lock, mutation.ino);
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    if (touch.role != Touch::Role::created && touch.role != Touch::Role::folder)
      note_change(mutation, touch.ino);
    if (touch.changes_access && (mutation.verb == Verb::set_attributes || mutation.list_kind()))
      note_if_made(Use::new_mode, touch.ino);
  }
  // A creation gives its name an inode that has never been there before.
  if (mutation.verb == Verb::create) return void(newest_ = mutation.ino);
  const auto restore = [&](Ino folder, std::string_view name) {
    note_if_made(Use::restored, folder);
    note_if_made(Use::restored, folder, name);
  };
  if (plan.sets_name) restore(mutation.folder, mutation.name);
  if (plan.sets_to_name) restore(mutation.to_folder, mutation.to_name);
}

}  // namespace ahead::server
