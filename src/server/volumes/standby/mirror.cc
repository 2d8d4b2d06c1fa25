#include "server/volumes/standby/mirror.h"

#include "base/durable.h"
#include "base/log.h"
#include "server/volumes/log_part.h"
#include "server/volumes/standby/former_site.h"

namespace ahead::server::volumes::standby {
namespace {

using namespace std::chrono_literals;
using namespace cluster;

constexpr std::string_view kCopyPrefix = "/copy-";
constexpr size_t kLeastPartBytes = 64 * kKiB;
// A part is about what the link carries in kBrisk. While parts come full, two are asked for at
// once, so that the link does not rest while the next question travels.
constexpr auto kBrisk = 400ms, kPartPatience = 3000ms;
// A source that has none of what a cut has for so long may be cut off from its own.
constexpr auto kBarrenFor = 2s;
constexpr auto kTryFirstSourceAfter = 10s;
// An idle volume is asked for nothing but this, which shows whether its history has changed.
constexpr auto kIdleLook = 5s;
constexpr size_t kMostLoansFromPeers = 3;
constexpr char kIsOpening[] = "its store is not open yet",
               kIsChecking[] = "it is checking its copy";
constexpr char kAwaitsPeer[] = "a server of its own group will lend one";

uint64_t number_of_copy(const std::string& folder) {
  return std::strtoull(&folder[folder.rfind(kCopyPrefix) + kCopyPrefix.size()], nullptr, 10);
}

size_t bytes_in(const std::vector<std::string>& entries) {
  size_t bytes = 0;
  for (const std::string& entry : entries) bytes += entry.size();
  return bytes;
}

}  // namespace

Result<std::vector<std::string>> list_copies(const std::string& folder) {
  auto names = list_folder(folder);
  if (!names && names.error().code == ENOENT) return std::vector<std::string>();
  AHEAD_TRY(names);
  std::erase_if(*names, [](const auto& name) { return !name.starts_with(kCopyPrefix.substr(1)); });
  for (std::string& name : *names) name = concat(folder, "/", name);
  std::ranges::sort(*names, {}, number_of_copy);
  return names;
}

Status install_copy(const std::string& folder, const std::string& store) {
  const auto all = list_copies(folder);
  AHEAD_TRY(all);
  const std::string copy =
      concat(folder, kCopyPrefix, all->empty() ? 1 : number_of_copy(all->back()) + 1);
  AHEAD_TRY(make_folder(copy));
  return rename_path(store, copy + "/store");
}

Mirror::Mirror(const ServerConfig& config, std::shared_ptr<Tls> tls, VolumeId volume, Course course)
    : config_(config),
      volume_(volume),
      folder_(folder_for(config.data, kMirror, volume)),
      course_(std::move(course)),
      trouble_(kIsOpening),
      follower_(*this, std::move(tls), config.standby->id, folder_),
      following_([this](std::stop_token stop) {
        pthread_setname_np(pthread_self(), "mirror");
        std::ignore = remove_tree(lender_.folder());
        follower_.run(std::move(stop));
      }),
      applying_(std::bind_front(&Mirror::keep_applying, this)) {}

Mirror::~Mirror() {
  stop();
  following_.join();
  applying_.join();
  lender_.set_store(nullptr);
  // What it has applied need not be applied again after a clean stop.
  for (const auto& copy : copies_) std::ignore = copy->store().flush();
}

void Mirror::stop() {
  following_.request_stop();
  applying_.request_stop();
}

void Mirror::steer(Course course) {
  const std::lock_guard lock(mutex_);
  const bool is_news = course.complete != course_.complete || course.newest != course_.newest;
  course_ = std::move(course);
  has_news_ |= is_news;
  if (is_news) changed_.notify_all();
}

std::shared_ptr<Copy> Mirror::copy_with(const LogPoint& point) const {
  const std::lock_guard lock(mutex_);
  const auto copy =
      std::ranges::find_if(copies_, [&](const auto& one) { return one->holds(point); });
  return copy == copies_.end() ? nullptr : *copy;
}

MirrorStatus Mirror::status() const {
  const std::lock_guard lock(mutex_);
  MirrorStatus status{.id = volume_, .trouble = trouble_};
  for (const auto& copy : copies_) {
    status.holds_complete_cut |= course_.complete && copy->holds(*course_.complete);
    status.received = copy->inbox().last();
    status.applied = copy->store().applied();
  }
  if (status.trouble.empty() && !copies_.empty() && !copies_.back()->is_verified())
    status.trouble = kIsChecking;
  return status;
}

Result<std::string> Mirror::feed(const PeerRequest& request) {
  const auto encoded = [](const auto& answer) -> Result<std::string> {
    AHEAD_TRY(answer);
    return encode(*answer);
  };
  const std::shared_ptr<Copy> copy = current();
  if (const auto* get = std::get_if<GetLog>(&request)) {
    if (!copy) return Error{EAGAIN, "it has no copy yet"};
    const Position last = copy->inbox().last();
    return encoded(
        read_log_part(*get, copy->lineage(), last, std::bind_front(&Inbox::read, &copy->inbox())));
  }
  if (const auto* ask = std::get_if<LendSnapshot>(&request)) {
    // Waiting for its copy spares the long link a second one.
    if (const std::string trouble = status().trouble; !trouble.empty()) {
      const bool will_have_one = trouble.find("cannot") == std::string::npos;
      return Error{will_have_one ? EINPROGRESS : EAGAIN, "a peer says that " + trouble};
    }
    return encoded(lender_.lend(ask->borrower));
  }
  if (const auto* read = std::get_if<ReadSnapshot>(&request)) return encoded(lender_.read(*read));
  if (const auto* get = std::get_if<GetChunk>(&request)) return encoded(lender_.chunk(get->hash));
  const auto* const done = std::get_if<ReturnSnapshot>(&request);
  if (!done) return Error{EINVAL, "it is a standby"};
  lender_.take_back(done->borrower);
  return encode(Nothing{});
}

std::vector<std::string> Mirror::sources() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> all;
  for (const auto* some : {&course_.earlier_peers, &course_.main, &course_.later_peers})
    all.insert(all.end(), some->begin(), some->end());
  return control_addresses(std::move(all), feed_of(volume_));
}

// Two servers that each waited for the other's copy would never get one. But a copy that a later
// peer has already, as from its time in the old site, spares the long link.
Status Mirror::approach(Caller& caller, const std::string& source) {
  AHEAD_TRY(make_folder(folder_));
  std::unique_lock lock(mutex_);
  const std::vector<std::string> later = control_addresses(course_.later_peers, feed_of(volume_));
  const std::vector<std::string> main = control_addresses(course_.main, feed_of(volume_));
  lock.unlock();
  say("it is copying the store");
  if (std::ranges::count(main, source) > 0 && loans_from_peers_ < kMostLoansFromPeers &&
      has_peer_with_copy(caller, later, true))
    return Error{EAGAIN, kAwaitsPeer};
  if (std::ranges::count(later, source) == 0) return {};
  if (!has_peer_with_copy(caller, {source}, false))
    return Error{EAGAIN, "no server that answers has a copy to lend"};
  loans_from_peers_++;
  return {};
}

bool Mirror::has_peer_with_copy(Caller& caller, const std::vector<std::string>& peers,
                                bool or_soon) const {
  return caller.ask_until(peers, AskSite{}, 2s, [&](const SiteStatus& status) {
    const auto theirs = std::ranges::find(status.mirrors, volume_, &MirrorStatus::id);
    if (theirs == status.mirrors.end()) return or_soon && status.trouble == kIsReturning;
    return theirs->trouble.empty() ||
           (or_soon && (theirs->trouble == kIsOpening || theirs->trouble == kIsChecking));
  });
}

Status Mirror::install(const std::string& incoming) {
  loans_from_peers_ = 0;
  return install_copy(folder_, incoming);
}

Result<std::shared_ptr<Store>> Mirror::open(Follower::FindChunk find_chunk) {
  const auto all = list_copies(folder_);
  AHEAD_TRY(all);
  const std::shared_ptr<Copy> before = current();
  for (const std::string& folder : *all) {
    if (before && number_of_copy(folder) <= number_of_copy(before->folder())) continue;
    const auto copy = Copy::open(folder, config_);
    // Any other error may pass, as if descriptors are short, and the copy may be the only one.
    if (!copy && copy.error().code != ENOENT) log_warning(copy.error().message);
    if (!copy && (copy.error().code == ENOENT || copy.error().code == EIO))
      AHEAD_TRY(remove_tree(folder));
    if (!copy) continue;
    (*copy)->store().mend_from(find_chunk);
    lender_.set_store(&(*copy)->store());
    const std::lock_guard lock(mutex_);
    copies_.push_back(*copy);
    has_news_ = true;
    changed_.notify_all();
  }
  const std::shared_ptr<Copy> copy = current();
  if (copy == before) return Error{ENOENT, "it has no copy yet"};
  return std::shared_ptr<Store>(copy, &copy->store());
}

Status Mirror::follow(Caller& caller, const std::string& source, Store&, std::stop_token stop) {
  if (source.empty()) return Error{EHOSTDOWN, "no server that has it answers"};
  const std::shared_ptr<Copy> copy = current();
  const Clock::time_point began = Clock::now();
  Clock::time_point had_all_at = began, fruitful_at;
  std::string begun;  // of an entry that comes in several parts
  std::deque<Asked> asked;
  const auto ask = [&](const LogPoint& after) {
    const size_t offset = begun.size() + (asked.empty() ? 0 : asked.front().bytes);
    asked.push_back({caller.ask(source, GetLog{after, offset, part_bytes_}), part_bytes_});
  };
  for (ask(copy->end()); !stop.stop_requested();) {
    auto part = await_part(asked.front(), stop);
    if (!part && part.error().code == ETIMEDOUT) caller.link_to(source)->hang_up();
    AHEAD_TRY(part);
    if (!copy->store().latest().sound()) return Error{EIO, "its copy is damaged"};
    std::vector<std::string>& entries = part->entries;
    const size_t bytes = bytes_in(entries);
    const bool is_full = bytes == asked.front().bytes;
    asked.pop_front();
    if (!is_full) asked.clear();  // the next would not begin where this one ends
    AHEAD_TRY(follower_.check_room(bytes));
    if (!entries.empty()) {
      fruitful_at = Clock::now();
      if (!begun.empty()) entries[0].insert(0, std::exchange(begun, {}));
      if (part->is_cut_short) begun = std::move(entries.back()), entries.pop_back();
    }
    const auto end = copy->end_after(entries);
    AHEAD_TRY(end);
    // The link carries the next part while the disk takes this one.
    while (is_full && asked.size() < 2) ask(*end);
    AHEAD_TRY(copy->take(entries));
    say("");
    if (!entries.empty()) {
      const std::lock_guard lock(mutex_);
      has_news_ = true;
      changed_.notify_all();
    }
    if (Clock::now() > began + kTryFirstSourceAfter && (begun.empty() || !entries.empty())) {
      if (const auto all = sources(); !all.empty() && all.front() != source) return {};
    }
    if (is_full) continue;
    // A busy volume is followed between cuts too, so that little is left when one comes.
    const bool is_busy = Clock::now() < fruitful_at + 1s;
    if (await_more_than(end->position, 0s, stop)) {
      if (Clock::now() > std::max(fruitful_at, had_all_at) + kBarrenFor)
        return Error{EAGAIN, "that server is behind"};
      if (entries.empty()) rest(stop, 10ms);
    } else {
      await_more_than(end->position, is_busy ? 100ms : kIdleLook, stop);
      had_all_at = Clock::now();
    }
    ask(*end);
  }
  return {};
}

Result<LogPart> Mirror::await_part(Asked& asked, const std::stop_token& stop) {
  const Clock::time_point began = Clock::now();
  while (!asked.part.ready_within(50ms) && Clock::now() < began + kPartPatience &&
         !stop.stop_requested())
    continue;
  const Clock::duration waited = Clock::now() - began;
  auto part = asked.part.wait({});
  if (waited > 2 * kBrisk) part_bytes_ = std::max(part_bytes_ / (part ? 2 : 4), kLeastPartBytes);
  if (part && bytes_in(part->entries) == part_bytes_ && waited < kBrisk / 2)
    part_bytes_ = std::min(2 * part_bytes_, kMostLogPartBytes);
  return part;
}

bool Mirror::await_more_than(Position last, Clock::duration patience, std::stop_token stop) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, std::move(stop), patience, [&] { return course_.newest > last; });
}

void Mirror::note_verified() {
  if (const Status noted = current()->note_verified(); !noted) log_warning(noted.error().message);
  const std::lock_guard lock(mutex_);
  has_news_ = true;
  changed_.notify_all();
}

void Mirror::say(const std::string& trouble) {
  const std::lock_guard lock(mutex_);
  trouble_ = trouble;
  // Each source that is down has its own error, again and again.
  if (trouble.empty() || Clock::now() < next_word_) return;
  next_word_ = Clock::now() + 10s;
  log_info("volume ", uint32_t(volume_), ": ", trouble);
}

void Mirror::keep_applying(std::stop_token stop) {
  pthread_setname_np(pthread_self(), "mirror-apply");
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, 5s, [this] { return has_news_; });
    has_news_ = false;
    const std::optional<LogPoint> complete = course_.complete;
    const std::shared_ptr<Copy> copy = copies_.empty() ? nullptr : copies_.back();
    lock.unlock();
    lender_.take_back_abandoned();
    if (!copy || !copy->is_verified() || !copy->store().latest().sound()) continue;
    copy->begin_upkeep();
    for (Result<bool> more = bool(complete); more && *more && !stop.stop_requested();) {
      more = follower_.check_room(0) ? copy->apply_towards(complete->position) : false;
      if (!more) log_error("volume ", uint32_t(volume_), ": ", more.error().message);
    }
    drop_needless_copies();
  }
}

// An earlier copy is needed only while it alone holds the complete cut.
void Mirror::drop_needless_copies() {
  std::vector<std::string> folders;
  std::vector<std::shared_ptr<Copy>> dropped;
  {
    const std::lock_guard lock(mutex_);
    const auto holds_cut = [this](const auto& copy) {
      return course_.complete && copy->holds(*course_.complete);
    };
    const std::shared_ptr<Copy> last = copies_.back();
    std::erase_if(copies_, [&, is_held = holds_cut(last)](const std::shared_ptr<Copy>& copy) {
      if (copy == last || (!is_held && holds_cut(copy))) return false;
      return folders.push_back(copy->folder()), dropped.push_back(copy), true;
    });
  }
  dropped.clear();
  for (const std::string& folder : folders) {
    const Status removed = cluster::supersede_store(folder + "/store", folder + "/outdated", "");
    if (!removed || !remove_tree(folder)) log_warning("cannot remove ", folder);
  }
}

std::shared_ptr<Copy> Mirror::current() const {
  const std::lock_guard lock(mutex_);
  return copies_.empty() ? nullptr : copies_.back();
}

}  // namespace ahead::server::volumes::standby
