// Twin sequencers get the same batches, one with their stamps and one without. Every verdict must
// be the same, with its conflicts, times, lateness and hold, and must come as soon. So must every
// row that they store.
//
// SIMULATE plants a fault in the stamps: `stale-sums` or `unnoted-reads`.
#include <deque>

#include "server/sequencer/sequencer.h"
#include "sim/servers/saved_folders.h"

namespace ahead::sim {
namespace {

constexpr std::string_view kNames[] = {"a", "b", "c", "d", "e", "f"};
constexpr size_t kUsers = 3;
constexpr Time kYear2030 = 1'893'456'000 * kSecond;

Identity user_of(size_t number) { return {.uid = uint32_t(1 + number), .gid = 100}; }

class Twin final : Log {
 public:
  explicit Twin(uint64_t cache_bytes) : cache_bytes_(cache_bytes) {}

  void take_office(Time time, FormatVersion version) {
    waiting_.clear();
    const Inode root{.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
    sequencer_.emplace(Sequencer::Options{.epoch = Epoch(++terms_),
                                          .last = store.applied(),
                                          .cache_bytes = cache_bytes_,
                                          .lock_lease = 3600 * kSecond,
                                          .orphan_grace = 200 * kMillisecond,
                                          .root = root,
                                          .secret = hash_chunk("secret")},
                       store, static_cast<Log&>(*this), counters);
    sequencer_->take_office(Clock::time_point(std::chrono::nanoseconds(time)));
    sequencer_->raise_version(version);
    set_clock(time + kSecond);
    for (size_t user = 0; user < kUsers; user++) {
      callers_[user] = std::make_shared<Caller>(Caller{user_of(user)});
      ask(user, Hello{.session = SessionId{1 + user}, .connection = terms_});
    }
  }
  void set_clock(Time time) {
    now = time;
    sequencer_->set_clock(Clock::time_point(std::chrono::nanoseconds(time)));
    sequencer_->set_time_of_day(kYear2030 + time);
  }
  void tick(FormatVersion version) {
    sequencer_->raise_version(version);
    sequencer_->tick(100 * kMillisecond, false);
    commit();
  }
  std::optional<ToClient> ask(size_t user, const ToServer& message) {
    heard_.reset();
    const auto* const batch = std::get_if<Batch>(&message);
    const Wants wants = batch ? Wants::of(*batch) : Wants{};
    Respond respond = [this](ToClient said) { heard_ = std::move(said); };
    for (std::shared_ptr<ContentJob> job;;) {
      sequencer_->set_judged(percent(90) ? &wants : nullptr);
      const auto progress = sequencer_->try_handle(callers_[user], message, respond, job).kind;
      sequencer_->set_judged(nullptr);
      if (progress == Sequencer::Progress::Kind::done) break;
      if (job) job->run();
      if (progress == Sequencer::Progress::Kind::waiting)
        set_clock(std::chrono::nanoseconds(sequencer_->next_due().time_since_epoch()).count());
    }
    commit();
    return heard_;
  }

  MemoryStore store;
  Counters counters;
  Time now = 0;

 private:
  void commit() {
    sequencer_->close_entry();
    for (const std::string& entry : std::exchange(waiting_, {})) store.apply(entry);
    sequencer_->committed(store.applied());
  }

  void start(Position, LogListener&) override {}
  void stop() override {}
  void append(Epoch, std::string entry) override { waiting_.push_back(std::move(entry)); }
  void confirm(Epoch, std::function<void()> done) override { done(); }
  void catch_up(std::function<void(bool)> done) override { done(true); }
  bool has_room() const override { return true; }
  void release(Position) override {}

  const uint64_t cache_bytes_;
  uint64_t terms_ = 0;
  std::vector<std::string> waiting_;
  std::optional<Sequencer> sequencer_;
  std::shared_ptr<Caller> callers_[kUsers];
  std::optional<ToClient> heard_;
};

void check_sums(const MemoryStore& store) {
  store.scan(prefix_of(Table::folder_sums), {}, [&](std::string_view key, std::string_view value) {
    const Ino folder{number_of(key)};
    const FolderSumRow sum = decode<FolderSumRow>(value).value();
    Version versions = 0;
    std::map<StreamId, int64_t> owned;
    expect(bool(store.get(inode_key(folder))), "a sum has outlived its directory");
    store.scan(name_key(folder, ""), {}, [&](auto, std::string_view name) {
      const InodeRow file = store.get(inode_key(decode<NameRow>(name)->ino)).value();
      if (file.inode.is_folder()) return true;
      expect(file.inode.links <= kMaxLinksOfSummedFile, "a sum has a file with too many links");
      versions += file.inode.version;
      if (store.get(stream_key(file.private_to))) owned[file.private_to]++;
      return true;
    });
    expect(versions == sum.versions, "a directory's sum is wrong");
    for (const auto& [stream, names] : sum.owners) {
      if (store.get(stream_key(stream))) owned[stream] -= names;
    }
    for (const auto& [stream, names] : owned) expect(names == 0, "a sum's owners are wrong");
    return true;
  });
}

// Positions differ, since only one twin adds up directories on request.
void compare(const MemoryStore& stamped, const MemoryStore& plain) {
  stamped.scan(prefix_of(Table::inodes), {}, [&](std::string_view key, std::string_view value) {
    InodeRow row = decode<InodeRow>(value).value();
    const std::optional<InodeRow> twin = plain.get(inode_key(Ino{number_of(key)}));
    if (twin) row.kept_since = twin->kept_since;
    expect(twin && encode(row) == encode(*twin), "the twins' stores differ in inode ",
           number_of(key));
    return true;
  });
  expect(stamped.rows_in(Table::inodes) == plain.rows_in(Table::inodes), "a twin lacks an inode");
}

class Trial {
 public:
  void run() {
    take_office();
    for (size_t user = 0; user < kUsers; user++) {
      numbers_[user] = uint64_t(*std::get<Reply>(*ask_both(user, Request{1, LeaseInos{}})).lease);
      streams_[user] = StreamId{numbers_[user]++};
    }
    for (int round = 0; round < 500; round++) {
      // In whole microseconds, since ReadTimes rounds to those, by the order in which it is told.
      time_ += up_to(4000) * kMicrosecond;
      for (Twin* const twin : {&stamped_, &plain_}) twin->set_clock(time_);
      const size_t user = below(kUsers);
      if (percent(1)) version_ = kNewestVersion;
      if (below(300) == 0) {
        take_office(), count("elections");
      } else if (percent(4)) {
        for (Twin* const twin : {&stamped_, &plain_}) twin->tick(version_);
      } else if (percent(4)) {
        ask_both(user, EndStream{std::exchange(streams_[user], StreamId{numbers_[user]++})});
      } else {
        submit(user);
      }
      check_sums(stamped_.store);
      compare(stamped_.store, plain_.store);
      past_.push_front(stamped_.store);
      if (past_.size() > 8) past_.pop_back();
    }
    count("guesses passed by a stamp", stamped_.counters.guesses_stamped);
  }

 private:
  void take_office() {
    for (Twin* const twin : {&stamped_, &plain_}) twin->take_office(time_, version_);
    time_ += kSecond;
    clock_.reset();
  }

  std::optional<ToClient> ask_both(size_t user, const ToServer& message) {
    plain_.ask(user, message);
    return stamped_.ask(user, message);
  }

  void submit(size_t user) {
    std::vector<const MemoryStore*> stores = {&stamped_.store};
    while (!past_.empty() && percent(20)) stores.push_back(&one_of(past_));
    const SavedFolders cache(stores, user_of(user));
    const Time made_at = time_ - delay_of(10'000) * kMicrosecond;
    StepWriter steps;
    for (int parts = 1 + below(3); parts > 0; parts--)
      percent(60) ? add_guesses(cache, steps) : add_mutation(cache, user, made_at, steps);
    Batch batch{streams_[user], ++batches_, 0, {}};
    if (clock_ && percent(50))
      batch.date = Date{clock_->epoch, made_at}, batch.dated_steps = steps.count();
    if (percent(holds_percent_)) batch.hold = (1 + up_to(30'000)) * kMicrosecond;
    batch.steps = std::move(steps).finish();
    const Verdict expected = std::get<Judgement>(*plain_.ask(user, batch)).verdict;
    batch.stamps = client::stamps_for(batch, cache);
    if (batch.stamps) plant_fault(batch);
    const Verdict verdict = std::get<Judgement>(*stamped_.ask(user, batch)).verdict;
    trace("batch ", batch.id, " of user ", user, ": outcome ", int(expected.outcome));
    expect(encode(verdict) == encode(expected), "a stamp has changed a verdict");
    expect(stamped_.now == plain_.now, "a stamp has changed how long a batch waits");
    count("batches that waited for a hold", std::exchange(time_, plain_.now) != plain_.now);
    count("holds of stamped batches", batch.stamps && verdict.held > 0);
    clock_ = verdict.clock;
    count(verdict.conflicts.empty()              ? "batches passed"
          : verdict.conflicts[0].is_about_date() ? "late batches"
                                                 : "batches failed");
    if (batch.stamps && !verdict.conflicts.empty() && verdict.conflicts[0].error == 0)
      count("wrong guesses in stamped batches");
    for (const Inode& inode : verdict.inodes) {
      if (inode.is_folder() && !std::ranges::count(folders_, inode.ino))
        folders_.push_back(inode.ino);
      count("files with too many links", inode.is_file() && inode.links > kMaxLinksOfSummedFile);
      count("changes restamped", inode.ctime > kYear2030 + made_at);
    }
  }

  void plant_fault(Batch& batch) const {
    for (FolderStamp& stamp : batch.stamps->folders) {
      // As if the servers had not kept the sum up.
      const auto sum = stamped_.store.get(folder_sum_key(stamp.folder));
      if (with_stamps("stale-sums") && stamp.files && sum) stamp.files = sum->versions;
    }
    if (!with_stamps("unnoted-reads") || batch.stamps->folders.size() > 1) return;
    // As if a stamp that holds had only been a reason to leave its guesses out.
    const FolderStamp stamp = batch.stamps->folders[0];
    const SavedFolders truth({&stamped_.store}, {});
    if (const auto now = client::stamps_for(batch, truth);
        !now || encode(*now) != encode(*batch.stamps))
      return;
    StepWriter steps;
    for (StepReader reader(batch.steps); const Step* const step = reader.next();) {
      const bool is_covered = batch.stamps->of_step(steps.count());
      std::visit([&](const auto& one) { steps.add(one); },
                 is_covered ? Step(Guess{Aspect::name, stamp.folder, "z"}) : *step);
    }
    batch.steps = std::move(steps).finish();
  }

  void add_guesses(const SavedFolders& cache, StepWriter& steps) {
    const Ino folder = one_of(folders_);
    for (const std::string_view name : kNames) {
      if (percent(25)) continue;
      const Ino found = cache.find(folder, name);
      if (percent(90)) steps.add(Guess{Aspect::name, folder, name, uint64_t(found)});
      const std::optional<Inode> inode = cache.inode(found);
      for (const Aspect aspect : {Aspect::access, Aspect::content, Aspect::attributes}) {
        if (inode && percent(40)) steps.add(Guess{aspect, found, {}, version_of(*inode, aspect)});
      }
    }
  }

  void add_mutation(const SavedFolders& cache, size_t user, Time made_at, StepWriter& steps) {
    Mutation change{.flags = percent(70) ? Mutation::kHasAuthor : 0U,
                    .time = kYear2030 + made_at,
                    .folder = one_of(folders_),
                    .name = one_of(kNames),
                    .to_folder = one_of(folders_),
                    .to_name = one_of(kNames),
                    .author = 1};
    change.ino = cache.find(change.folder, change.name);
    const std::optional<Inode> old = cache.inode(change.ino);
    const bool is_folder = old && old->is_folder();
    if (old && old->is_file() && old->links >= most_links_.links && percent(50)) most_links_ = *old;
    const uint64_t draw = below(10);
    if (!old && most_links_.links > 0 && percent(links_percent_)) {
      change.verb = Verb::link, change.ino = most_links_.ino;
    } else if (!old) {
      change.ino = Ino{numbers_[user]++};
      change.mode = folders_.size() < 4 && percent(40) ? S_IFDIR | 0777 : S_IFREG | 0666;
    } else if (draw == 0) {
      change.verb = Verb::remove, change.flags |= is_folder ? Mutation::kFolder : 0U;
      if (change.ino == most_links_.ino && old->links == 1) most_links_ = {};
    } else if (draw <= 2) {
      change.verb = Verb::rename, change.flags |= draw == 1 ? Mutation::kExchange : 0U;
    } else if (draw <= 4 || is_folder) {
      change.verb = Verb::set_attributes, change.flags |= Mutation::kSetMode;
      change.mode = percent(85) ? 0777 : one_of({0700U, 0711U, 0744U});
    } else {
      change.verb = Verb::write, change.data = "text";
    }
    // Of a file's several directories, the twins may hold different ones as the way to it.
    if (links_percent_ > 0 && holds_percent_ > 0 && old &&
        (is_folder ||
         (change.verb == Verb::rename && has_folder(cache, change.to_folder, change.to_name))))
      return;
    steps.add(change);
  }

  static bool has_folder(const SavedFolders& cache, Ino folder, std::string_view name) {
    const std::optional<Inode> inode = cache.inode(cache.find(folder, name));
    return inode && inode->is_folder();
  }

  const uint64_t holds_percent_ = one_of({0, 10, 50});
  const uint64_t cache_bytes_ = one_of({uint64_t{0}, kMiB});
  const uint64_t links_percent_ = one_of({0, 20, 80});
  Twin stamped_{cache_bytes_}, plain_{cache_bytes_};
  FormatVersion version_ = percent(70) ? kNewestVersion : kFolderStampsVersion - 1;
  Time time_ = 1000 * kSecond;
  std::optional<Date> clock_;
  std::deque<MemoryStore> past_;
  std::vector<Ino> folders_ = {Ino::root};
  Inode most_links_;
  uint64_t numbers_[kUsers] = {}, batches_ = 0;
  StreamId streams_[kUsers] = {};
};

}  // namespace

void simulate() { std::make_unique<Trial>()->run(); }

}  // namespace ahead::sim
