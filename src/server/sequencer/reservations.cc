#include "server/sequencer/reservations.h"

namespace ahead::server {
namespace {

constexpr std::chrono::nanoseconds kWritersTurn(Reservations::kLongestHold);
constexpr std::chrono::seconds kSweepEvery(1);

}  // namespace

Reservations::Key Reservations::key_of(Kind kind, FactKey fact) {
  return Key{static_cast<uint64_t>(fact) << 3 | static_cast<uint64_t>(kind)};
}

void Reservations::set_clock(Moment now) {
  now_ = now;
  while (!alarms_.empty() && next_due() <= now) alarms_.extract(alarms_.begin()).mapped()();
  stamped_.expire(now);
  if (now < next_sweep_) return;
  absl::erase_if(table_, [&](const auto& item) {
    const bool is_over = item.second.count == 0 && item.second.ends.until < now;
    if (is_over) held_.give_back(item.second.payer, 1);
    return is_over;
  });
  absl::erase_if(turns_, [&](const auto& item) { return item.second < now; });
  next_sweep_ = held_.taken() + turns_.size() > 0 ? now + kSweepEvery : Moment::max();
}

void Reservations::reserve(Kind kind, FactKey fact) {
  AHEAD_CHECK(kind != Kind::hold);
  table_[key_of(kind, fact)].count++;
  reserved_[static_cast<size_t>(kind)]++;
}

void Reservations::release(Kind kind, FactKey fact) {
  const Key key = key_of(kind, fact);
  const auto entry = table_.find(key);
  AHEAD_CHECK(entry != table_.end() && entry->second.count > 0);
  reserved_[static_cast<size_t>(kind)]--;
  if (--entry->second.count > 0) return;
  table_.erase(entry);
  const auto line = lines_.find(key);
  if (line == lines_.end()) return;
  const std::vector<Waiter*> waiters = std::exchange(line->second.waiters, {});
  close_if_empty(key);
  for (Waiter* const waiter : waiters) await_next(*waiter);
}

Time Reservations::hold(uint32_t uid, StreamId holder, std::span<const FactKey> facts,
                        std::span<const StampedFacts> stamped, Time wanted) {
  const Time length = std::clamp<Time>(wanted, 0, kLongestHold);
  const auto has_a_writers_turn = [&](std::span<const FactKey> some) {
    return !turns_.empty() && std::ranges::any_of(some, [&](FactKey fact) {
      const auto turn = turns_.find(fact);
      return turn != turns_.end() && turn->second > now_;
    });
  };
  if (length == 0 || !held_.may_take(uid, facts.size()) || !stamped_.may_take(uid, stamped) ||
      has_a_writers_turn(facts) ||
      std::ranges::any_of(stamped, has_a_writers_turn, &StampedFacts::facts))
    return 0;

  const HoldEnds ends{now_ + std::chrono::nanoseconds(length), holder, uid};
  for (const FactKey fact : facts) add_hold(fact, ends);
  for (const StampedFacts& some : stamped) stamped_.add(some, ends);
  last_hold_ends_ = std::max(last_hold_ends_, ends.until);
  return length;
}

void Reservations::add_hold(FactKey fact, const HoldEnds& ends) {
  const auto [found, is_new] = table_.try_emplace(key_of(Kind::hold, fact));
  if (is_new) held_.take(found->second.payer = ends.uid, 1);
  found->second.ends.add(ends);
  next_sweep_ = std::min(next_sweep_, now_ + kSweepEvery);
}

void Reservations::bring_out(Ino folder, FactKey fact) {
  const HoldEnds* const ends = stamped_.find(folder, fact);
  if (ends && ends->until > now_) add_hold(fact, *ends);
}

void Reservations::bring_out(Ino folder, Ino file) {
  if (!stamped_.any_in(folder)) return;
  for (const Aspect aspect : {Aspect::access, Aspect::content, Aspect::attributes})
    bring_out(folder, fact_key(file, aspect));
}

void Reservations::bring_out(Ino folder, std::string_view name) {
  if (stamped_.any_in(folder)) bring_out(folder, fact_key(folder, Aspect::name, name));
}

void Reservations::end_turn(std::span<const FactKey> changes) {
  for (const FactKey fact : changes) turns_.erase(fact);
}

const void* Reservations::admit(WaiterId writer, Kind kind, std::span<const FactKey> changes,
                                Seniority seniority) {
  if (!any(kind)) return nullptr;
  if (kind == Kind::hold) return admit_past_holds(writer, changes);
  // Readers need not make way for a writer that is waiting for a predecessor's reservations.
  if (is_reserved(key_of(kind, kEveryFact))) changes = {&kEveryFact, 1};
  std::vector<Key> awaited;
  for (const FactKey fact : changes) {
    if (const Key key = key_of(kind, fact); is_reserved(key)) awaited.push_back(key);
  }
  if (awaited.empty()) return nullptr;

  Waiter& waiter = queue_[writer];
  seniority = waiter.seniority.value_or(seniority);
  step_out(waiter);
  waiter.awaited = std::move(awaited);
  await_next(waiter);
  if (kind == Kind::read_lock) {
    waiter.seniority = seniority;
    for (const FactKey fact : changes)
      lines_[waiter.claimed.emplace_back(key_of(kind, fact))].claims.push_back(seniority);
  }
  return &waiter;
}

const void* Reservations::admit_past_holds(WaiterId writer, std::span<const FactKey> changes) {
  Moment free;
  for (const FactKey fact : changes) {
    const auto found = table_.find(key_of(Kind::hold, fact));
    if (found != table_.end()) free = std::max(free, found->second.ends.end_for(writer.stream));
  }
  if (free <= now_) return nullptr;
  for (const FactKey fact : changes) turns_[fact] = free + kWritersTurn;
  Waiter* const waiter = &queue_[writer];
  step_out(*waiter);
  set_alarm(free, [this, writer] {
    if (const auto found = queue_.find(writer); found != queue_.end()) wake_(&found->second);
  });
  return waiter;
}

bool Reservations::is_reserved(Key key) const { return table_.contains(key); }

bool Reservations::is_claimed(std::span<const FactKey> facts, Seniority against) const {
  return !lines_.empty() && std::ranges::any_of(facts, [&](FactKey fact) {
    const auto line = lines_.find(key_of(Kind::read_lock, fact));
    return line != lines_.end() && std::ranges::min(line->second.claims) < against;
  });
}

void Reservations::await_next(Waiter& waiter) {
  while (!waiter.awaited.empty() && !is_reserved(waiter.awaited.back())) waiter.awaited.pop_back();
  if (waiter.awaited.empty()) return wake_(&waiter);
  lines_[waiter.awaited.back()].waiters.push_back(&waiter);
}

void Reservations::step_out(Waiter& waiter) {
  if (!waiter.awaited.empty()) {
    AHEAD_CHECK(std::erase(lines_.at(waiter.awaited.back()).waiters, &waiter) == 1);
    close_if_empty(waiter.awaited.back());
  }
  for (const Key key : waiter.claimed) {
    auto& claims = lines_.at(key).claims;
    claims.erase(std::ranges::find(claims, *waiter.seniority));
    close_if_empty(key);
  }
  waiter = {};
}

void Reservations::close_if_empty(Key key) {
  if (const Line& line = lines_.at(key); line.waiters.empty() && line.claims.empty())
    lines_.erase(key);
}

void Reservations::leave(WaiterId writer) {
  const auto found = queue_.find(writer);
  if (found == queue_.end()) return;
  step_out(found->second);
  queue_.erase(found);
}

// Its batches are woken, so that they can be dropped.
void Reservations::disconnect(const Caller& caller) {
  for (auto next = queue_.begin(); next != queue_.end();) {
    const auto& [writer, waiter] = *next++;
    if (writer.caller != &caller) continue;
    wake_(&waiter);
    leave(writer);
  }
}

}  // namespace ahead::server
