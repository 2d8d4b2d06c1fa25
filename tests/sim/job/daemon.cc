#include "sim/job/daemon.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>

#include "wire/local/cache_layout.h"
#include "wire/protocol/steps.h"

namespace ahead::sim {
namespace {

using Outcome = Verdict::Outcome;

constexpr char kIndexFile[] = "/client/index", kSegmentFile[] = "/client/0";

bool is_left_out(const Mutation& mutation) {
  return mutation.verb == Verb::write && mutation.data == std::string_view("\0", 1);
}

// In an empty message, as JobWelcome says.
void pass_index(int socket) {
  const Result<Fd> index = open_file(host_path(kIndexFile), O_RDONLY);
  uint32_t length = 0;
  iovec bytes{&length, sizeof length};
  struct {
    size_t length;
    int level, type, fd;
  } rights{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS, index->get()};
  const msghdr message{
      .msg_iov = &bytes, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
  ::sendmsg(socket, &message, 0);
}

}  // namespace

Daemon::Daemon(Share& share, Files& files)
    : share_(share), files_(files), listener_(::socket(AF_UNIX, SOCK_STREAM, 0)) {
  instance_ = this;
  put_file(kIndexFile, std::string(kPage, '\0'));
  std::filesystem::resize_file(host_path(kIndexFile), kIndexBytes);
  put_file(kSegmentFile, "");
  const Result<Fd> folder = open_file(host_path(kClientFolder), O_PATH);
  sockaddr_un address{.sun_family = AF_UNIX};
  concat("/proc/self/fd/", folder->get(), "/", kSocketName).copy(address.sun_path, 100);
  expect(::bind(listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 &&
             ::listen(listener_.get(), 1) == 0,
         "the daemon cannot listen");
  files_.watch(listener_.get(), [this] {
    socket_ = Fd(::accept(listener_.get(), nullptr, nullptr));
    files_.watch(socket_.get(), [this] { return hear(); });
    return false;
  });
  if (percent(40))
    keep_doing(one_of({5 * kMillisecond, 50 * kMillisecond}) + 4 * latency_, [this] { evict(); });
}

// Messages are so small that each arrives whole.
bool Daemon::hear() {
  for (uint32_t length;;) {
    const ssize_t got = ::recv(socket_.get(), &length, sizeof length, MSG_DONTWAIT);
    if (got <= 0) return got < 0;
    std::string bytes(length, '\0');
    expect(::recv(socket_.get(), bytes.data(), length, MSG_DONTWAIT) == length, "half a message");
    after(0, [this, bytes] { handle(decode<ToDaemon>(bytes).value()); });
  }
}

void Daemon::handle(const ToDaemon& message) {
  const bool is_hello = std::holds_alternative<JobHello>(message);
  if (is_hello) {
    is_greeted_ = true;
    pass_index(socket_.get());
    send(JobWelcome{.stream = kJobStream,
                    .user = kUser,
                    .segments_folder = kClientFolder,
                    .round_trip = round_trip(),
                    .clock = clock(),
                    .has_no_holds = percent(30)});
  }
  if (is_hello || std::holds_alternative<MoreInos>(message)) {
    const uint64_t count = one_of({3, 1000});
    send(InoRange{std::exchange(next_ino_, next_ino_ + count), count});
  }
  if (const auto* ask = std::get_if<AskLink>(&message))
    send(LinkReport{.round_trip = round_trip(), .is_final = ask->is_final});
  if (const auto* batch = std::get_if<Batch>(&message)) submit(*batch);
  if (const auto* want = std::get_if<Want>(&message)) fetch(*want);
  if (const auto* ask = std::get_if<AskWarnings>(&message))
    asked_ = ask->facts, count("requests for warnings");
  if (const auto* mark = std::get_if<Mark>(&message))
    up_.send(delay_of(latency_), [this, id = mark->warning] { count("marks"), end_warning(id); });
}

void Daemon::warn(const std::optional<Inode>& folder, std::function<bool()> change) {
  if (!is_greeted_) return void(change());
  warned_change_ = std::move(change);
  warning_ = {kJobStream, warning_.id + 1};
  for (const Subject& fact : asked_) {
    if (percent(50) && (!folder || fact.ino != folder->ino)) warning_.facts.push_back(fact);
  }
  if (folder) warning_.facts.push_back({Aspect::attributes, folder->ino});
  if (folder && percent(80)) warning_.foretold.push_back(*folder);
  answer({}, [this, warning = warning_] { send(warning); });
  after(one_of({latency_, kLongestWarning, kLongestWarning}),
        [this, id = warning_.id] { end_warning(id); });
}

void Daemon::end_warning(uint64_t id) {
  if (id != warning_.id || !warned_change_) return;
  const bool came_true = std::exchange(warned_change_, {})();
  if (!warning_.foretold.empty())
    count(came_true ? "foretellings that came true" : "foretellings that did not");
  Facts facts;
  for (const Subject& fact : warning_.facts)
    fact.aspect == Aspect::name ? add(fact.ino, fact.name, facts) : add(fact.ino, facts);
  answer(std::move(facts), [=, this] { send(WarningEnd{kJobStream, id, came_true}); });
}

void Daemon::send(const ToJob& message) {
  const std::string bytes = encode(message);
  const uint32_t length = bytes.size();
  const std::string frame = std::string(reinterpret_cast<const char*>(&length), 4) + bytes;
  ::send(socket_.get(), frame.data(), frame.size(), MSG_DONTWAIT);
  files_.announce_change();
}

void Daemon::evict() {
  const auto drop_one = [](auto& items) {
    if (!items.empty() && percent(50)) items.erase(std::next(items.begin(), below(items.size())));
  };
  drop_one(cache.inodes), drop_one(cache.names), drop_one(cache.listings), drop_one(cache.chunks);
}

void Daemon::submit(const Batch& batch) {
  LeftOut left_out;
  for (StepReader reader(batch.steps); const auto step = reader.next();) {
    const auto* write = std::get_if<Mutation>(&*step);
    if (!write || !is_left_out(*write)) continue;
    auto& known = history().left_out;
    expect(!known.empty() && known.front().first == write->ino, "a write lost its bytes");
    left_out.push_back(known.front().second);
    known.pop_front();
  }
  up_.send(delay_of(latency_), [=, this] {
    Facts facts;
    const Verdict verdict = judge(batch, left_out, facts);
    answer(std::move(facts), [=, this] { send(verdict); });
  });
}

Verdict Daemon::judge(const Batch& batch, LeftOut left_out, Facts& facts) {
  Verdict verdict{batch.stream, batch.id, Outcome::skipped};
  verdict.clock = clock();
  if (batch.after != 0 && batch.after != last_passed_) return verdict;
  const Share before = share_;
  verdict.conflicts = share_.run(batch);
  if (verdict.conflicts.empty()) verdict.conflicts = find_late(batch);
  const bool passed = verdict.conflicts.empty();
  if (!passed) share_ = before;
  verdict.outcome = passed ? Outcome::passed : Outcome::failed;
  if (passed) last_passed_ = batch.id;
  if (passed && batch.hold && !warned_change_ && percent(50)) {
    verdict.held = std::min(batch.hold, one_of({latency_, 2 * round_trip()}));
    held_until_ = std::max(held_until_, now() + verdict.held);
    count("holds");
  }
  if (batch.after != 0 && history().batch_ends[batch.after] == history().batch_ends[batch.id])
    count(passed ? "narrow holds asked for" : "narrow holds that failed");
  count(passed ? "batches passed" : "batches failed");
  trace("batch ", batch.id, passed ? " passes" : " fails");

  StepReader reader(batch.steps);
  for (uint32_t index = 0; const auto step = reader.next(); index++) {
    const bool conflicts = std::ranges::count(verdict.conflicts, index, &Conflict::step) > 0;
    if (const auto* guess = std::get_if<Guess>(&*step)) {
      if (conflicts && guess->aspect == Aspect::name) add(guess->ino, guess->name, facts);
      if (conflicts && guess->aspect != Aspect::name) add(guess->ino, facts);
      trace("    ", conflicts ? "WRONG" : "right", " guess: aspect ", int(guess->aspect), " of ",
            uint64_t(guess->ino), " ", guess->name, " is ", guess->value);
      continue;
    }
    const Mutation& mutation = std::get<Mutation>(*step);
    trace("    ", conflicts ? "REFUSED " : "", "verb ", int(mutation.verb), " of ",
          uint64_t(mutation.ino), " ", mutation.name, " ", mutation.to_name, mutation.data);
    if (conflicts && mutation.verb == Verb::write) count("writes that the servers refused");
    if (!passed && !conflicts) continue;
    if (passed && mutation.verb == Verb::write) {
      std::string bytes(mutation.data);
      if (is_left_out(mutation)) {
        expect(!before.has(mutation.ino) && share_.inode(mutation.ino).links == 0,
               "a file that outlives its batch was sent without its bytes");
        bytes = left_out.front(), left_out.pop_front();
        count("writes to dead temporaries left out");
      }
      for (const auto& write : history().writes_in(bytes))
        saved_writes_.emplace(write, history().tick());
    }
    add(mutation.ino, facts);
    for (const auto& [folder, name] : {std::pair(mutation.folder, mutation.name),
                                       std::pair(mutation.to_folder, mutation.to_name)}) {
      if (name.empty()) continue;
      add(folder, name, facts), add(before.find(folder, name), facts), add(folder, facts);
    }
  }
  for (const auto& [ino, inode] : facts.inodes) {
    if (passed) verdict.inodes.push_back(inode);
  }
  return verdict;
}

std::optional<Date> Daemon::clock() const {
  return late_percent_ < 0 ? std::nullopt : std::optional(Date{1, now()});
}

// As if somebody were watching the names that the colleague replaces. The bystanders' are not.
std::vector<Conflict> Daemon::find_late(const Batch& batch) const {
  std::vector<Conflict> late;
  if (!batch.date) return late;
  expect(late_percent_ >= 0, "a batch has a date for servers that cannot backdate");
  if (batch.date->epoch != 1) return {{0, Conflict::kTooEarly}};
  expect(batch.date->time <= now(), "a batch has a date in the future");
  if (!percent(late_percent_)) return late;
  StepReader reader(batch.steps);
  for (uint32_t index = 0; index < batch.dated_steps; index++) {
    const auto* mutation = std::get_if<Mutation>(reader.next());
    if (!mutation || mutation->has(Mutation::kUndated)) continue;
    if (mutation->verb == Verb::lock || std::ranges::count(kReplacedNames, mutation->name) > 0)
      late.push_back({index, Conflict::kLate});
  }
  if (!late.empty()) count("batches that were late");
  return late;
}

void Daemon::fetch(const Want& want) {
  count(want.fresh ? "contended facts asked of the server" : "cache misses");
  up_.send(delay_of(latency_), [=, this] {
    Facts facts;
    add(want.ino, facts);
    if (want.kind == Want::Kind::name) add(want.ino, want.name, facts);
    if (want.kind == Want::Kind::content) facts.chunks.insert(Share::place_of(want.root).first);
    const int error = share_.has(want.ino) ? 0 : ESTALE;
    answer(std::move(facts), [=, this] { send(Supplied{want.id, error}); });
  });
}

void Daemon::change(const Mutation& given, std::function<void(int)> done) {
  up_.send(delay_of(latency_), [this, done, mutation = given, name = std::string(given.name),
                                to_name = std::string(given.to_name)]() mutable {
    mutation.name = name, mutation.to_name = to_name;
    if (mutation.verb == Verb::create) mutation.ino = Ino{next_ino_++};
    const Ino involved[] = {mutation.folder, mutation.to_folder, share_.find(mutation.folder, name),
                            share_.find(mutation.to_folder, to_name)};
    const int error = share_.make(kJobStream, mutation);
    Facts facts;
    add(mutation.folder, name, facts), add(mutation.to_folder, to_name, facts);
    for (const Ino ino : involved) add(ino, facts);
    answer(std::move(facts), [=] { done(error); });
  });
}

void Daemon::hint(std::string_view path) {
  Facts facts;
  const auto [folder, name] = share_.place_of(path);
  add(folder, name, facts);
  answer(std::move(facts), [] {});
}

void Daemon::add(Ino ino, Facts& facts) const {
  if (!share_.has(ino)) return;
  const Inode& inode = facts.inodes[ino] = share_.inode(ino);
  if (!inode.content.empty()) facts.chunks.insert(Share::place_of(inode.content).first);
  if (!inode.is_folder()) return;
  Facts::Listing& listing = facts.listings[ino] = {inode.content_version};
  for (const auto& [place, leads_to] : share_.names()) {
    if (place.first == ino && leads_to != Ino::none)
      listing.entries[place.second] = share_.inode(leads_to);
  }
}

void Daemon::add(Ino folder, std::string_view name, Facts& facts) const {
  if (share_.has(folder))
    add(facts.names[{folder, std::string(name)}] = share_.find(folder, name), facts);
}

void Daemon::answer(Facts facts, Event done) {
  down_.send(delay_of(latency_), [this, facts = std::move(facts), done = std::move(done)] {
    for (const auto& [ino, inode] : facts.inodes) cache.inodes[ino] = inode;
    for (const auto& [place, ino] : facts.names) cache.names[place] = ino;
    for (const auto& [ino, listing] : facts.listings) cache.listings[ino] = listing;
    cache.chunks.insert(facts.chunks.begin(), facts.chunks.end());
    if (!facts.chunks.empty()) put_file(kSegmentFile, Share::segment());
    to_job_.send(delay_of(200 * kMicrosecond), done);
  });
}

}  // namespace ahead::sim
