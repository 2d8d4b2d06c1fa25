#include "server/volumes/standby/copy.h"

#include "base/durable.h"

namespace ahead::server::volumes::standby {
namespace {

constexpr size_t kAppliedAtOnceBytes = 8 * kMiB;

Status note_terms(std::string_view bytes, LineageRow& lineage) {
  const auto entry = Entry::parse(bytes);
  AHEAD_TRY(entry);
  for (const Row& row : entry->rows) {
    if (table_of(row.key) == Table::lineage && row.value)
      lineage = decode<LineageRow>(*row.value).value_or(LineageRow{});
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<Copy>> Copy::open(const std::string& folder, const ServerConfig& config) {
  if (::access((folder + "/store/CURRENT").c_str(), F_OK) != 0) return system_error(folder);
  auto store = Store::open(folder + "/store", config.store_cache_bytes());
  AHEAD_TRY(store);
  std::shared_ptr<Copy> copy(new Copy(folder, config, std::move(*store)));
  copy->lineage_ = copy->store_->latest().get(lineage_key()).value_or(LineageRow{});
  Status parsed;
  const auto visit = [&](Position, std::string_view entry) {
    if (parsed) parsed = note_terms(entry, copy->lineage_);
  };
  AHEAD_TRY(assign(copy->inbox_, Inbox::open(folder + "/inbox", copy->store_->applied(), visit)));
  AHEAD_TRY(parsed);
  copy->is_verified_ = ::access((folder + "/verified").c_str(), F_OK) == 0;
  return copy;
}

LogPoint Copy::end() const {
  const Position last = inbox_->last();
  return lineage().point_at(last).value_or(LogPoint{{}, last});
}

LineageRow Copy::lineage() const {
  const std::lock_guard lock(mutex_);
  return lineage_;
}

bool Copy::holds(const LogPoint& point) const {
  if (!is_verified_ || !store_->latest().sound() || point.position < store_->applied() ||
      point.position > inbox_->last())
    return false;
  const std::lock_guard lock(mutex_);
  return lineage_.point_at(point.position) == point;
}

Status Copy::note_verified() {
  AHEAD_TRY(replace_file(folder_ + "/verified", ""));
  is_verified_ = true;
  return {};
}

void Copy::begin_upkeep() {
  const std::lock_guard lock(mutex_);
  const auto release = [this](Position position) {
    if (holds_ == 0) inbox_->release(position);
  };
  if (!upkeep_) upkeep_.emplace(*store_, release, sweep_every_);
}

std::shared_ptr<void> Copy::hold_inbox() {
  holds_++;
  return {nullptr, [this](void*) { holds_--; }};
}

Result<LogPoint> Copy::end_after(std::span<const std::string> entries) const {
  LineageRow terms = lineage();
  for (const std::string& entry : entries) AHEAD_TRY(note_terms(entry, terms));
  const Position last = inbox_->last() + entries.size();
  return terms.point_at(last).value_or(LogPoint{{}, last});
}

// The terms come first, so that no reader finds an entry without its term. A failed append leaves
// the copy damaged, and so of no use.
Status Copy::take(std::span<const std::string> entries) {
  LineageRow terms = lineage();
  for (const std::string& entry : entries) AHEAD_TRY(note_terms(entry, terms));
  {
    const std::lock_guard lock(mutex_);
    lineage_ = std::move(terms);
  }
  Status appended = inbox_->append(entries);
  if (!appended) store_->latest().report_damage(appended.error());
  return appended;
}

Result<bool> Copy::apply_to(Store& store, Position position) const {
  const Position applied = store.applied();
  if (applied >= position) return false;
  auto entries = inbox_->read(applied, kAppliedAtOnceBytes);
  if (!entries) store.latest().report_damage(entries.error());
  AHEAD_TRY(entries);
  if (entries->empty()) return false;
  entries->resize(std::min(entries->size(), position - applied));
  AHEAD_TRY(store.apply(applied + 1, *entries));
  return true;
}

}  // namespace ahead::server::volumes::standby
