#include "tools/lab/load/engineer.h"

namespace ahead::tools::lab {
namespace {

constexpr size_t kSharedFoldersEach = 8, kLooksPerFolder = 10;
constexpr uint64_t kSharedEditPercent = 10;
// These are as in client/daemon/leases.cc.
constexpr Time kRenewFor = 10 * kSecond, kRenewalMargin = 120 * kMillisecond;

}  // namespace

Engineer::Engineer(WorkerContext& context, Library& library, uint64_t number, Dialer dialer)
    : context_(context),
      library_(library),
      own_folder_(Library::kSharedFolders + number),
      link_(context.io,
            {.tls = context.plan.users[number % context.plan.users.size()],
             .servers = context.plan.servers,
             .patience = std::chrono::minutes(1),
             .on_welcome = [this](const Welcome& welcome) { return welcomed(welcome); },
             .on_changes = [this](const Changes& changes) { learn(changes.facts.inodes); },
             .on_leases = [this](VolumeId, const LeaseNews& news) { holder_.receive(news); },
             .dialer = std::move(dialer)}),
      renewal_(context.io) {
  while (shared_folders_.size() < kSharedFoldersEach) {
    const double draw = std::uniform_real_distribution()(context.random);
    shared_folders_.push_back(static_cast<uint64_t>(std::pow(Library::kSharedFolders + 1.0, draw)) -
                              1);
  }
  link_.ask(LeaseInos{}, Lane::urgent, [this](const Reply& reply) {
    if (!reply.lease) return context_.statistics.note_mistake(link_.failure().message);
    next_number_ = static_cast<uint64_t>(*reply.lease);
    context_.statistics.ready++;
  });
}

Status Engineer::welcomed(const Welcome& welcome) {
  if (context_.plan.takes_leases) holder_.welcomed(link_.session_id(), welcome);
  std::vector<Ino> folders;
  for (const uint64_t number : shared_folders_) folders.push_back(library_.sources.folder(number));
  link_.watch(std::move(folders));
  return {};
}

Time Engineer::now() const {
  return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count();
}

void Engineer::ask(FetchVersions question, client::Session::OnReply on_reply) {
  link_.ask(std::move(question), Lane::urgent, std::move(on_reply));
}

void Engineer::publish(const InodeVersions& versions) {
  leased_.insert(versions.ino);
  if (versions.content_version > known_version(versions.ino))
    known_[versions.ino] = versions.content_version;
}

void Engineer::extend(Time until) {
  const Time due = until - link_.timing().round_trip() - kRenewalMargin;
  renewal_.expires_after(std::chrono::nanoseconds(due - now()));
  renewal_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && now() - last_use_ < kRenewFor) holder_.renew();
  });
}

uint64_t Engineer::shared_folder() {
  return shared_folders_[context_.random() % kSharedFoldersEach];
}

Version Engineer::known_version(Ino ino) const {
  const auto found = known_.find(ino);
  return found == known_.end() ? Sources::kContentVersion : found->second;
}

void Engineer::learn(std::span<const Inode> inodes) {
  for (const Inode& inode : inodes) {
    if (inode.content_version > known_version(inode.ino)) known_[inode.ino] = inode.content_version;
  }
}

// Half of all commands stay in the engineer's own folder, and the others also look in a shared one.
void Engineer::read(Clock::time_point due) {
  last_use_ = now();
  std::vector<uint64_t> folders = {own_folder_};
  if (context_.random() % 2) folders.push_back(shared_folder());
  std::vector<Look> unleased;
  std::vector<Ino> wanted;
  for (const uint64_t folder : folders) {
    for (size_t i = 0; i < kLooksPerFolder; i++) {
      const uint64_t number = folder * Sources::kFanOut + context_.random() % Sources::kFanOut;
      const Look look{number, library_.saved[number]};
      const Sources::File file = library_.sources.file(number);
      const bool is_held = leased_.contains(file.ino);
      if (is_held && now() < holder_.until()) {
        check(look, known_version(file.ino));
        continue;
      }
      unleased.push_back(look);
      if (is_held || last_use_ - asked_at_[file.folder] < kSecond) continue;
      asked_at_[file.folder] = last_use_;
      wanted.push_back(file.folder);
    }
  }
  holder_.take(wanted);
  if (now() >= holder_.until()) holder_.renew();
  if (unleased.empty()) return context_.statistics.note_command(Clock::now() - due, true);
  guess(std::move(unleased), due);
}

void Engineer::guess(std::vector<Look> looks, Clock::time_point due) {
  StepWriter steps;
  std::vector<Version> guessed;
  for (const Look& look : looks) {
    const Ino ino = library_.sources.file(look.file).ino;
    steps.add(Guess{Aspect::content, ino, {}, guessed.emplace_back(known_version(ino))});
  }
  submit(std::move(steps), [this, looks, guessed, due](const Judgement& judgement) {
    if (judgement.verdict.outcome != Verdict::Outcome::passed) return guess(looks, due);
    for (size_t i = 0; i < looks.size(); i++) check(looks[i], guessed[i]);
    context_.statistics.note_command(Clock::now() - due, false);
  });
}

void Engineer::check(const Look& look, Version seen) {
  if (seen < look.at_least) context_.statistics.note_mistake("a read missed a saved edit");
}

void Engineer::edit(Clock::time_point due) {
  const bool is_shared = context_.random() % 100 < kSharedEditPercent;
  const uint64_t number = (is_shared ? shared_folder() : own_folder_) * Sources::kFanOut +
                          context_.random() % Sources::kFanOut;
  const std::string text = make_text(context_.random, context_.plan.write_bytes);
  StepWriter steps;
  steps.add(Mutation{.verb = Verb::write, .ino = library_.sources.file(number).ino, .data = text});
  submit(std::move(steps), [this, number, is_shared, due](const Judgement& judgement) {
    if (judgement.verdict.inodes.size() != 1)
      return context_.statistics.note_mistake("an edit was not saved");
    library_.saved[number] = judgement.verdict.inodes[0].content_version;
    context_.statistics.note_edit(Clock::now() - due, is_shared);
  });
}

// Commands do not wait for each other, so each has a stream to itself.
void Engineer::submit(StepWriter steps, std::function<void(const Judgement&)> judged) {
  if (idle_streams_.empty()) idle_streams_.push_back(StreamId{next_number_++});
  Batch batch{idle_streams_.back(), ++last_batch_, 0, std::move(steps).finish()};
  idle_streams_.pop_back();
  auto withheld = holder_.withhold(batch.steps);
  link_.submit(std::move(batch), [this, withheld = std::move(withheld), judged = std::move(judged)](
                                     const Batch& sent, Result<Judgement> judgement) {
    if (!judgement && judgement.error().code == ECANCELED) return;
    if (!judgement) return context_.statistics.note_mistake("no answer");
    learn(judgement->facts.inodes);
    learn(judgement->verdict.inodes);
    holder_.judged(withheld, &*judgement);
    idle_streams_.push_back(sent.stream);
    judged(*judgement);
  });
}

}  // namespace ahead::tools::lab
