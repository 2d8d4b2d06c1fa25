#include "server/cluster/etcd_log.h"

#include <iomanip>

#include "server/cluster/checksum.h"

namespace ahead::server::cluster {
namespace {

namespace api = etcd::api;
using namespace std::chrono_literals;
using Operations = google::protobuf::RepeatedPtrField<api::Operation>;

constexpr auto kUnhurried = 1s;
constexpr auto kAuditEvery = 5s;
constexpr int kRecordsPerRead = 64;
// etcd commits nothing else while it deletes.
constexpr int kRecordsPerTrim = 256;
constexpr Position kEntriesPerTrim = 16384;

api::Range& get(Operations* operations, const std::string& key) {
  api::Range& range = *operations->Add()->mutable_range();
  range.set_key(key);
  return range;
}

void put(api::TxnRequest& request, const std::string& key, const auto& value) {
  api::Put& put = *request.add_success()->mutable_put();
  put.set_key(key);
  put.set_value(encode_checksummed(value));
}

void require_revision(api::TxnRequest& request, const std::string& key, int64_t revision) {
  api::Compare& compare = *request.add_compare();
  compare.set_target(api::Compare::MOD);
  compare.set_key(key);
  compare.set_mod_revision(revision);
}

void require_value(api::TxnRequest& request, const std::string& key, const auto& value) {
  api::Compare& compare = *request.add_compare();
  compare.set_target(api::Compare::VALUE);
  compare.set_key(key);
  compare.set_value(encode_checksummed(value));
}

// Takes the values that a transaction read, in order, and keeps the first error.
class Reader {
 public:
  explicit Reader(const api::TxnResponse& response) : response_(response) {
    while (next_ < response.outcomes_size() && !response.outcomes(next_).has_found()) next_++;
  }

  const api::Found& range() {
    if (next_ == response_.outcomes_size()) return api::Found::default_instance();
    return response_.outcomes(next_++).found();
  }
  template <class T>
  T value(const api::Pair& pair) {
    auto value = decode_checksummed<T>(pair.value(), "etcd's key " + pair.key());
    if (!value && status_) status_ = value.error();
    revision_ = pair.mod_revision();
    return value ? std::move(*value) : T{};
  }
  template <class T>
  T value() {
    const api::Found& found = range();
    if (!found.pairs().empty()) return value<T>(found.pairs(0));
    if (status_) status_ = Error{ENOENT, "etcd holds no cluster: see 'ahead cluster init'"};
    return {};
  }
  template <class T>
  T value_if_any() {
    const api::Found& found = range();
    return found.pairs().empty() ? T{} : value<T>(found.pairs(0));
  }
  Epoch epoch() const { return Epoch(revision_); }  // if the last value was the sequencer

  template <class T>
  Result<T> finish(T value) const {
    AHEAD_TRY(status_);
    return value;
  }

 private:
  const api::TxnResponse& response_;
  int next_ = 0;
  int64_t revision_ = 0;
  Status status_;
};

Result<Control> parse_control(const api::TxnResponse& response) {
  Reader reader(response);
  Control control{.holder = reader.value<ServerId>()};
  control.epoch = reader.epoch();
  control.head = reader.value<Head>();
  control.trimmed = reader.value<Position>();
  control.membership = reader.value<Membership>();
  control.founding = reader.value_if_any<Founding>();
  return reader.finish(control);
}

// Of one member's answer about keys that another has just shown.
bool shows_damage(const Error& error) { return error.code == EIO || error.code == ENOENT; }

bool follows(const LogRecord& record, Head before) {
  const uint64_t bytes = record.end.offset - before.offset - kRecordOverheadBytes;
  if (record.first != before.position + 1) return false;
  if (record.blobs.empty()) return bytes == record.body.size();
  return (bytes + kBlobBytes - 1) / kBlobBytes == record.blobs.size();
}

}  // namespace

bool are_in_sequence(std::span<const LogRecord> records, Position applied, Head head) {
  if (records.empty() || records[0].first > applied + 1 || records[0].end.position <= applied)
    return false;
  for (size_t i = 1; i < records.size(); i++) {
    if (!follows(records[i], records[i - 1].end)) return false;
  }
  const Head end = records.back().end;
  return end == head || (end.position < head.position && end.offset < head.offset);
}

template <class T>
Result<T> EtcdLog::run(const api::TxnRequest& request, Timeout timeout, const Parse<T>& parse) {
  bool is_home_wrong = false;
  auto outcome = client_.any([&](etcd::Endpoint& member) -> Result<T> {
    const auto response = member.txn(request, timeout);
    AHEAD_TRY(response);
    Result<T> parsed = parse(*response);
    if (parsed) return parsed;
    const int why = parsed.error().code;
    if (why == EIO) log_error(member.address(), ": ", parsed.error().message);
    if (member.address() != home_) return parsed;
    is_home_wrong = why == EIO;
    if (why == ENOENT) is_home_suspect_ = true;
    return parsed;
  });
  // All the members lack the entries of a volume that has moved away.
  if (is_home_wrong && outcome) client_.set_damaged(home_, true);
  return outcome;
}

Status EtcdLog::run(const api::TxnRequest& request) {
  AHEAD_TRY(client_.any([&](auto& member) { return member.txn(request, kUnhurried); }));
  return {};
}

Status EtcdLog::found(const Membership& membership, const Founding& founding) {
  const Position start = founding.start.position;
  api::TxnRequest request;
  require_epoch(request, Epoch::none);
  if (founding.id != FoundingId::none) put(request, key("founding"), founding);
  put(request, key("sequencer"), ServerId{0});
  put(request, key("head"), Head{.position = start});
  put(request, key("trimmed"), start);
  if (key("roster") == roster_key_) {
    put(request, roster_key_,
        Membership{1, membership.next_id, membership.members, membership.foreign});
  }
  return run(request);
}

Result<Control> EtcdLog::control(Timeout timeout) { return control_after(empty_write(), timeout); }

Result<Control> EtcdLog::recent_control(Timeout timeout) { return control_after({}, timeout); }

Result<Control> EtcdLog::control_after(api::TxnRequest request, Timeout timeout) {
  get_control(request.mutable_success());
  auto control = run<Control>(request, timeout, parse_control);
  if (control) AHEAD_TRY(corroborate(*control, timeout));
  return control;
}

Result<Control> EtcdLog::control_at(etcd::Endpoint& member, Timeout timeout,
                                    api::TxnResponse* answer) const {
  api::TxnRequest request;
  get_control(request.mutable_success());
  const auto response = member.txn(request, timeout);
  AHEAD_TRY(response);
  if (answer) *answer = *response;
  return parse_control(*response);
}

Status EtcdLog::corroborate(const Control& control, Timeout timeout) {
  if (control.epoch == corroborated_) return {};
  const Error alone{EAGAIN, "no second member of etcd confirms the sequencer's epoch"};
  int agreeing = 0, differing = 0, damaged = 0;
  std::ignore = client_.any([&](etcd::Endpoint& member) -> Status {
    const auto seen = control_at(member, timeout);
    damaged += !seen && shows_damage(seen.error());
    AHEAD_TRY(seen);
    (seen->epoch == control.epoch && seen->holder == control.holder ? agreeing : differing)++;
    return agreeing == 2 ? Status{} : alone;
  });
  if (differing > 0) is_home_suspect_ = true;
  if (agreeing == 0) return alone;
  if (agreeing == 1 && (differing > 0 || (damaged == 0 && !has_one_member(timeout)))) return alone;
  corroborated_ = control.epoch;
  return {};
}

bool EtcdLog::has_one_member(Timeout timeout) {
  // Of somebody else's etcd we may have been told too few members to spare one.
  if (home_.empty()) return client_.addresses().size() < 3;
  const auto list = client_.any([&](auto& member) { return member.members(timeout); });
  return list && std::ranges::count(list->members(), false, &api::Member::is_learner) == 1;
}

// The reads are linearizable, and what they show only ever rises. So if the two others' rise in the
// order in which they were made, this member's must lie between theirs.
void EtcdLog::audit_home() {
  if (!is_home_suspect_.exchange(false) && Clock::now() < next_audit_) return;
  next_audit_ = Clock::now() + kAuditEvery;
  std::vector<std::string> others = client_.addresses();
  if (std::erase(others, home_) == 0 || others.size() < 2 || client_.is_damaged(home_)) return;

  using Counts = std::array<uint64_t, 6>;
  const auto counts_at = [this](const std::string& address) -> Result<Counts> {
    api::TxnResponse answer;
    const auto seen = control_at(client_.at(address), 500ms, &answer);
    AHEAD_TRY(seen);
    uint64_t keys = 0;  // the lack of one that is optional is no error in itself
    for (const api::Outcome& outcome : answer.outcomes()) keys += outcome.found().pairs_size();
    return Counts{static_cast<uint64_t>(answer.header().revision()),
                  keys,
                  static_cast<uint64_t>(seen->epoch),
                  seen->head.position,
                  seen->trimmed,
                  seen->membership.version};
  };
  const auto rises = [](const Counts& from, const Counts& to) {
    return std::ranges::equal(from, to, std::less_equal());
  };
  std::vector<Counts> theirs;
  const auto ask_others = [&] {
    return std::ranges::all_of(std::span(others).first(2), [&](const std::string& address) {
      const auto counts = counts_at(address);
      if (!counts || (!theirs.empty() && !rises(theirs.back(), *counts))) return false;
      theirs.push_back(*counts);
      return true;
    });
  };
  if (!ask_others()) return;
  const auto own = counts_at(home_);
  if ((!own && !shows_damage(own.error())) || !ask_others()) return;
  if (own && rises(theirs.front(), *own) && rises(*own, theirs.back())) return;
  log_error(home_, ": its keys under ", prefix_, " differ from those of two other members");
  client_.set_damaged(home_, true);
}

Result<EtcdLog::Claim> EtcdLog::claim(Epoch known, ServerId claimant, Timeout timeout) {
  api::TxnRequest request;
  if (known != Epoch::none) {
    require_epoch(request, known);
    put(request, key("sequencer"), claimant);
    get_control(request.mutable_failure());
  }
  get_control(request.mutable_success());
  auto claim = run<Claim>(request, timeout, [&](const api::TxnResponse& response) -> Result<Claim> {
    const auto control = parse_control(response);
    AHEAD_TRY(control);
    return Claim{.won = known != Epoch::none && response.succeeded(), .control = *control};
  });
  if (claim) AHEAD_TRY(corroborate(claim->control, timeout));
  return claim;
}

Result<bool> EtcdLog::append(Epoch epoch, Head head, std::span<const LogRecord> records,
                             Timeout timeout) {
  api::TxnRequest request;
  require_epoch(request, epoch);
  require_value(request, key("head"), head);
  for (const LogRecord& record : records) put(request, record_key(record.end.position), record);
  put(request, key("head"), records.back().end);
  get_control(request.mutable_failure());
  return run<bool>(request, timeout, [&](const api::TxnResponse& response) -> Result<bool> {
    if (response.succeeded()) return true;
    const auto control = parse_control(response);
    AHEAD_TRY(control);
    if (control->epoch != epoch) return false;
    if (control->head == records.back().end) return true;  // by an earlier try
    return Error{EIO, "the log does not end where its sequencer left it"};
  });
}

Result<std::vector<LogRecord>> EtcdLog::read(Position applied, Timeout timeout) {
  api::TxnRequest request;
  get(request.mutable_success(), key("trimmed")).set_serializable(true);
  get(request.mutable_success(), key("head")).set_serializable(true);
  get_records(request, applied, kRecordsPerRead);
  using Records = std::vector<LogRecord>;
  const auto parse = [&](const api::TxnResponse& response) -> Result<Records> {
    Reader reader(response);
    const auto trimmed = reader.value<Position>();
    const auto head = reader.value<Head>();
    Records records;
    for (const api::Pair& pair : reader.range().pairs()) {
      records.push_back(reader.value<LogRecord>(pair));
    }
    AHEAD_TRY(reader.finish(true));
    if (trimmed > applied) return Records{};
    if (head.position <= applied) return Error{EAGAIN, "etcd has no more of the log"};
    if (!are_in_sequence(records, applied, head))
      return Error{EIO, concat("entry ", applied + 1, " or a later one is missing from etcd")};
    // Only its successor can show that the last belongs to this log.
    if (records.size() > 1 && records.back().end != head) records.pop_back();
    return records;
  };
  auto records = run<Records>(request, timeout, parse);
  if (records && records->empty())
    return Error{ESTALE, "the log has been trimmed past this server"};
  return records;
}

Result<uint64_t> EtcdLog::retained_bytes(const Control& control) {
  api::TxnRequest request;
  get_records(request, control.trimmed, 1);
  return run<uint64_t>(request, kUnhurried, [&](const api::TxnResponse& response) {
    Reader reader(response);
    const auto& pairs = reader.range().pairs();
    const LogRecord first =
        pairs.empty() ? LogRecord{.end = control.head} : reader.value<LogRecord>(pairs[0]);
    // A record says only where it ends, so the first counts for the least that it can be.
    const uint64_t least =
        first.blobs.empty() ? first.body.size() : (first.blobs.size() - 1) * kBlobBytes;
    return reader.finish(least + control.head.offset -
                         std::min(first.end.offset, control.head.offset));
  });
}

Result<Position> EtcdLog::trim(Epoch epoch, Position trimmed, Position goal) {
  api::TxnRequest look;
  const Position reach = std::min(goal, trimmed + kEntriesPerTrim);
  api::Range& range = get(look.mutable_success(), record_key(trimmed + 1));
  range.set_range_end(record_key(reach + 1));
  range.set_limit(kRecordsPerTrim);
  range.set_keys_only(true);
  range.set_serializable(true);
  const auto step = run<Position>(look, kUnhurried, [&](const api::TxnResponse& response) {
    const auto& pairs = Reader(response).range().pairs();
    if (pairs.size() < kRecordsPerTrim) return reach;
    const char* digits = pairs.rbegin()->key().c_str() + key("log/").size();
    return std::clamp<Position>(std::strtoull(digits, nullptr, 10), trimmed + 1, reach);
  });
  AHEAD_TRY(step);

  api::TxnRequest request;
  require_epoch(request, epoch);
  require_value(request, key("trimmed"), trimmed);
  put(request, key("trimmed"), *step);
  api::Delete& erase = *request.add_success()->mutable_erase();
  erase.set_key(record_key(trimmed + 1));
  erase.set_range_end(record_key(*step + 1));
  const auto response = client_.any([&](auto& member) { return member.txn(request, kUnhurried); });
  AHEAD_TRY(response);
  if (!response->succeeded()) return Error{EAGAIN, "the log has been trimmed meanwhile"};
  if (*step == goal && !home_.empty()) {
    const int64_t revision = response->header().revision();
    AHEAD_TRY(client_.any([&](auto& member) { return member.compact(revision, kUnhurried); }));
  }
  return step;
}

Status EtcdLog::erase_records() {
  api::TxnRequest request;
  api::Delete& erase = *request.add_success()->mutable_erase();
  erase.set_key(record_key(0));
  erase.set_range_end(record_key(UINT64_MAX));
  return run(request);
}

Status EtcdLog::barrier() { return run(empty_write()); }

// A member lists what it has applied, so it is first made to apply a write.
Result<api::MemberListResponse> EtcdLog::members() {
  return client_.any([&](etcd::Endpoint& member) -> Result<api::MemberListResponse> {
    AHEAD_TRY(member.txn(empty_write(), kUnhurried));
    return member.members(kUnhurried);
  });
}

Result<Membership> EtcdLog::change_membership(const std::function<Status(Membership&)>& change) {
  for (;;) {
    const auto before = control(kUnhurried);
    AHEAD_TRY(before);
    Membership membership = before->membership;
    AHEAD_TRY(change(membership));
    if (encode(membership) == encode(before->membership)) return membership;
    membership.version++;
    api::TxnRequest request;
    require_value(request, roster_key_, before->membership);
    put(request, roster_key_, membership);
    const auto changed = run<bool>(request, kUnhurried, &api::TxnResponse::succeeded);
    AHEAD_TRY(changed);
    if (*changed) return membership;
  }
}

std::string EtcdLog::record_key(Position last) const {
  return concat(prefix_, "log/", std::setw(20), std::setfill('0'), last);
}

api::TxnRequest EtcdLog::empty_write() const {
  api::TxnRequest request;
  request.add_success()->mutable_erase()->set_key(key("nothing"));
  return request;
}

void EtcdLog::require_epoch(api::TxnRequest& request, Epoch epoch) const {
  require_revision(request, key("sequencer"), static_cast<int64_t>(epoch));
}

void EtcdLog::get_control(Operations* operations) const {
  for (const char* name : {"sequencer", "head", "trimmed"}) get(operations, key(name));
  get(operations, roster_key_);
  get(operations, key("founding"));
}

// Records never change, so any member's copy will do. etcd counts every key in a range, whatever
// the limit, so the range is kept short.
void EtcdLog::get_records(api::TxnRequest& request, Position after, int limit) const {
  api::Range& range = get(request.mutable_success(), record_key(after + 1));
  range.set_range_end(record_key(after + 1 + kMaxRecordEntries));
  range.set_limit(limit);
  range.set_serializable(true);
}

}  // namespace ahead::server::cluster
