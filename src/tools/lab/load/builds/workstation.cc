#include "tools/lab/load/builds/workstation.h"

#include <absl/container/flat_hash_set.h>

#include "base/log.h"
#include "fs/blocks.h"
#include "fs/content/chunk.h"

namespace ahead::tools::lab {
namespace {

using namespace std::chrono_literals;
using Build = BuildScript::Kind;
using Outcome = Verdict::Outcome;
using Step = ScriptStep::Kind;
using Tree = Subject::Tree;

constexpr size_t kMostOpen = 32, kMostOpenUnpaced = 4, kFetchesAtOnce = 2;
constexpr auto kTimeBetweenSurveys = 2s;  // at which a job's closes are found

Time steady_time() { return std::chrono::nanoseconds(Clock::now().time_since_epoch()).count(); }
uint64_t distance(Ino from, Ino to) { return uint64_t(to) - uint64_t(from); }

}  // namespace

Workstation::Known Workstation::Known::of(const Inode& inode) {
  return {uint32_t(inode.version), uint32_t(inode.access_version), uint32_t(inode.content_version)};
}

Workstation::Workstation(WorkerContext& context, Dialer dialer, const Sources& home,
                         const Project& project)
    : SimulatedClient(context, std::move(dialer), home),
      project_(project),
      volume_(project.volumes.at(home.volume())),
      timer_(context.io),
      own_(project.workspace.nodes.size()) {
  for (const Inode& inode : volume_.shared.inodes) shared_.push_back(Known::of(inode));
}

void Workstation::prepare() {
  top_ = new_inos(home_, own_.size());
  top_name_ = concat("workspace", uint64_t(top_));
  end_ = Clock::time_point::max();
  begin(Build::checkout, Clock::now());
}

void Workstation::watch(client::Link& link) {
  std::vector<Ino> folders;
  for (const uint32_t node : project_.shared.nodes[0].children)
    folders.push_back(volume_.shared.ino(node));
  link.watch(std::move(folders));
}

void Workstation::hear(const Changes& changes) {
  context_.statistics.header_changes_heard += changes.facts.inodes.size();
  for (const Inode& inode : changes.facts.inodes) learn(inode);
}

void Workstation::learn(const Inode& inode) {
  const std::optional<Subject> source = source_at(inode.ino);
  if (source && inode.version >= known(*source).version)
    (source->tree == Tree::own ? own_ : shared_)[source->number] = Known::of(inode);
}

std::optional<client::KnownFolders::Listed> Workstation::listing(Ino folder) const {
  const std::optional<Subject> source = source_at(folder);
  if (!source) return std::nullopt;
  return Listed{known(*source).content, shape_of(*source).nodes[source->number].children.size()};
}

bool Workstation::has_name(Ino folder, std::string_view name, Ino leads_to) const {
  const Subject source = source_at(folder).value_or(Subject{});
  const uint32_t child = shape_of(source).child(source.number, name);
  return leads_to == (child == 0 ? Ino::none : ino_of({source.tree, child}));
}

bool Workstation::for_each_file(Ino folder, const std::function<void(const Inode&)>& visit) const {
  const Subject source = source_at(folder).value_or(Subject{});
  for (const uint32_t child : shape_of(source).nodes[source.number].children) {
    if (shape_of(source).nodes[child].is_folder) continue;
    const Known& file = known({source.tree, child});
    visit({.ino = ino_of({source.tree, child}),
           .links = 1,
           .version = file.version,
           .access_version = file.access,
           .content_version = file.content});
  }
  return true;
}

Ino Workstation::home_of(Ino file) const {
  const std::optional<Subject> source = source_at(file);
  return source ? ino_of(folder_of(*source)) : Ino::none;
}

std::optional<Subject> Workstation::source_at(Ino ino) const {
  const uint64_t own = distance(top_, ino), shared = distance(volume_.shared.top, ino);
  if (own < own_.size()) return Subject{Tree::own, uint32_t(own)};
  if (shared < shared_.size()) return Subject{Tree::shared, uint32_t(shared)};
  return std::nullopt;
}

const TreeShape& Workstation::shape_of(Subject source) const {
  return source.tree == Tree::own ? project_.workspace : project_.shared;
}

Ino Workstation::ino_of(Subject subject) const {
  const Ino first = subject.tree == Tree::own    ? top_
                    : subject.tree == Tree::made ? out_
                                                 : volume_.shared.top;
  return Ino{uint64_t(first) + subject.number};
}

Subject Workstation::folder_of(Subject subject) const {
  if (subject.tree == Tree::made) return {Tree::made, script_->outputs[subject.number].folder};
  return {subject.tree, shape_of(subject).nodes[subject.number].folder};
}

std::string_view Workstation::name_of(Subject subject) const {
  if (subject.number == 0) return subject.tree == Tree::own ? top_name_ : out_name_;
  if (subject.tree == Tree::made) return script_->outputs[subject.number].name;
  return shape_of(subject).nodes[subject.number].name;
}

const Workstation::Known& Workstation::known(Subject subject) const {
  return (subject.tree == Tree::own ? own_ : shared_)[subject.number];
}

// Its number makes it unlike any content that the servers have.
std::string Workstation::content_of(uint32_t output) const {
  const uint64_t number = uint64_t(out_) + output;
  const std::string head = std::to_string(number);
  const size_t bytes = script_->outputs[output].bytes;
  return (head + project_.text.substr(number * 7919 % kBlockBytes, bytes)).substr(0, bytes);
}

void Workstation::start(Clock::time_point start) {
  end_ = start + context_.plan.time;
  const auto spread = std::min(context_.plan.build_time, context_.plan.time / 4);
  begin_another(start + spread * (context_.random() % 1000) / 1000);
}

void Workstation::begin_another(Clock::time_point start) {
  const LoadPlan& plan = context_.plan;
  const bool is_full = context_.random() % 100 < plan.full_percent;
  if (is_full && context_.random() % 100 < plan.cold_percent)
    unfetched_ = project_.workspace.nodes[project_.workspace.child(0, "blocks")].children;
  begin(is_full ? Build::full : context_.random() % 3 ? Build::incremental : Build::empty, start);
}

void Workstation::begin(Build kind, Clock::time_point start) {
  script_ = &project_.script(kind_ = kind);
  out_ = new_inos(home_, script_->outputs.size());
  out_name_ = concat("out", uint64_t(out_));
  began_ = start;
  due_.clear();
  next_ = passed_ = first_never_sent_ = 0;
  advance();
}

void Workstation::advance() {
  const Clock::time_point now = Clock::now();
  const auto& batches = script_->batches;
  const auto pace = kind_ == Build::checkout ? 0ns
                                             : context_.plan.build_time /
                                                   std::ssize(project_.script(Build::full).batches);
  const size_t most_open = pace == 0ns ? kMostOpenUnpaced : kMostOpen;
  const auto next_due = [&] { return pace == 0ns ? now : began_ + pace * std::ssize(due_); };
  const auto may_fall_due = [&] { return due_.size() < batches.size() && next_due() < end_; };
  while (may_fall_due() && next_due() <= now && (pace > 0ns || due_.size() < passed_ + most_open)) {
    if (kind_ != Build::checkout) context_.statistics.offered += batches[due_.size()].size();
    due_.push_back(next_due());
  }
  // What follows an edit has seen the edit's own version, which is known once that has passed.
  const size_t window = kind_ == Build::incremental && passed_ == 0 ? 1 : most_open;
  while (next_ < due_.size() && next_ < passed_ + window) send(next_++);
  while (now >= began_ && now < end_ && !unfetched_.empty() && fetching_ < kFetchesAtOnce)
    fetch_next_block();

  if (passed_ == batches.size() && fetching_ == 0) {
    if (kind_ == Build::checkout) return void(context_.statistics.ready++);
    context_.statistics.note_build(kind_ == Build::full, now - began_);
    if (now < end_) begin_another(now);
  } else if (pace > 0ns && may_fall_due()) {
    timer_.expires_at(next_due());
    timer_.async_wait([this](std::error_code cancelled) {
      if (!cancelled) advance();
    });
  }
}

Guess Workstation::guess_for(const ScriptStep& step) const {
  const Subject subject = step.subject;
  const Ino ino = ino_of(subject);
  if (step.kind == Step::name)
    return {Aspect::name, ino_of(folder_of(subject)), name_of(subject), uint64_t(ino)};
  if (step.kind == Step::absent) return {Aspect::name, ino, name_of(step.other), 0};
  const Known versions = subject.tree == Tree::made
                             ? Known{.content = script_->outputs[subject.number].writes}
                             : known(subject);
  if (step.kind == Step::access) return {Aspect::access, ino, {}, versions.access};
  if (step.kind == Step::content) return {Aspect::content, ino, {}, versions.content};
  return {Aspect::attributes, ino, {}, versions.version};
}

void Workstation::send(size_t index) {
  Sent sent{index};
  StepWriter steps;
  std::string content;
  last_time_ = std::max(last_time_ + 1, wall_time().count());
  const uint32_t flags = kind_ == Build::checkout ? 0U : Mutation::kHasAuthor;
  for (const ScriptStep& step : script_->batches[index]) {
    const Subject subject = step.subject;
    Mutation change{.flags = flags, .time = last_time_, .ino = ino_of(subject), .author = 1};
    if (step.kind < Step::create) {
      const Guess guess = guess_for(step);
      if (subject.tree == Tree::shared && step.kind == Step::attributes) {
        sent.header_guesses.emplace_back(steps.count(), guess.value);
        if (guess.value < volume_.headers[subject.number].saved) sent.stale_step = steps.count();
      }
      steps.add(guess);
      continue;
    }
    if (step.kind == Step::create) {
      const bool is_output = subject.tree == Tree::made;
      const bool is_folder = is_output ? script_->outputs[subject.number].bytes == 0
                                       : project_.workspace.nodes[subject.number].is_folder;
      change.folder = subject.number == 0 ? home_.outputs() : ino_of(folder_of(subject));
      change.name = name_of(subject);
      change.mode = is_folder ? S_IFDIR | 0755 : S_IFREG | 0644;
      if (is_output) content = content_of(subject.number);
      if (!is_output && !is_folder)
        change.flags |= Mutation::kCopies, change.to_folder = volume_.original.ino(subject.number);
    } else {
      change.verb = Verb::write;
      change.offset = step.offset;
      if (step.kind == Step::rewrite) content = concat("// ", last_time_, " ", uint64_t(top_));
      change.data = std::string_view(content).substr(step.offset, step.bytes ? step.bytes : 64);
    }
    steps.add(change);
  }
  Batch batch;
  if (const Date date = clock_.earliest(steady_time()); date.epoch != 0 && flags && !was_late_)
    batch.date = date, batch.dated_steps = steps.count();
  was_late_ = false;
  if (context_.plan.holds && kind_ != Build::checkout) batch.hold = 340 * kMillisecond;
  batch.steps = std::move(steps).finish();
  if (context_.plan.stamps && link_.link(home_.volume()).version() >= kFolderStampsVersion)
    batch.stamps = client::stamps_for(batch, *this);
  const bool is_first_try = index >= first_never_sent_;
  first_never_sent_ = std::max(first_never_sent_, index + 1);
  context_.statistics.batches_sent += kind_ != Build::checkout;
  submit(std::move(batch), [this, is_first_try, sent = std::move(sent),
                            attempt = attempt_](const Judgement& judgement) {
    const Verdict& verdict = judgement.verdict;
    if (verdict.clock) clock_.observe(*verdict.clock, steady_time());
    if (attempt != attempt_)
      return expect(verdict.outcome == Outcome::skipped, "a batch overtook one that failed");
    if (verdict.outcome == Outcome::passed) {
      check_pass(sent, judgement);
      if (kind_ != Build::checkout)
        context_.statistics.confirm(script_->batches[passed_].size(), due_[passed_], !is_first_try);
      passed_++;
    } else {
      check_failure(sent, judgement);
      attempt_++;
      next_ = passed_;
    }
    advance();
  });
}

void Workstation::check_failure(const Sent& sent, const Judgement& judgement) {
  const std::vector<Conflict>& conflicts = judgement.verdict.conflicts;
  expect(!conflicts.empty(), "a batch was refused with no reason");
  if (conflicts.empty()) return;
  was_late_ = conflicts.front().is_about_date();
  context_.statistics.late_batches += was_late_;
  expect(!sent.stale_step || std::ranges::count(conflicts, *sent.stale_step, &Conflict::step) > 0,
         "a stale guess was not among the conflicts");
  if (was_late_) return;
  for (const Conflict& conflict : conflicts) {
    const auto guess =
        std::ranges::find(sent.header_guesses, conflict.step, &std::pair<uint32_t, Version>::first);
    if (guess == sent.header_guesses.end()) return expect(false, "a right step was refused");
    const uint32_t node = script_->batches[sent.index][conflict.step].subject.number;
    const Project::Header& header = volume_.headers[node];
    expect(header.edits_on_their_way > 0 || header.saved > guess->second,
           "a right guess about a header was refused");
    const auto told =
        std::ranges::find(judgement.facts.inodes, volume_.shared.ino(node), &Inode::ino);
    if (told == judgement.facts.inodes.end() || told->version <= guess->second)
      return expect(false, "a wrong guess came back without a correction");
    learn(*told);
    context_.statistics.wrong_guesses++;
  }
}

void Workstation::check_pass(const Sent& sent, const Judgement& judgement) {
  expect(sent.index == passed_, "batches passed out of order");
  expect(!sent.stale_step, "a stale guess passed");
  const auto creations = std::ranges::count_if(script_->batches[sent.index], [](auto& step) {
    return step.kind == Step::create && step.subject.tree == Tree::made;
  });
  int64_t shown = 0;
  for (const Inode& inode : judgement.verdict.inodes) {
    learn(inode);
    const uint64_t output = distance(out_, inode.ino);
    if (output >= script_->outputs.size()) continue;
    shown++;
    if (inode.is_folder()) continue;
    const std::string content = content_of(output);
    expect(inode.size == content.size() && inode.content == hash_chunk(content),
           "a file was not saved as it was written");
    last_output_ = {inode.ino, inode.content};
    closed_.push_back({.ino = inode.ino, .content = inode.content_version, .time = last_time_});
    context_.statistics.files_made++;
  }
  expect(shown >= creations, "a verdict left out a new file");
  confirmed_ += kind_ != Build::checkout;
  tell_of_closes();
}

void Workstation::tell_of_closes() {
  if (closed_.size() < kInodesKeptOpenAtOnce / 2 &&
      (closed_.empty() || Clock::now() < told_of_closes_ + kTimeBetweenSurveys))
    return;
  told_of_closes_ = Clock::now();
  client::Link& link = link_.link(home_.volume());
  TellOfCloses news{std::exchange(closed_, {})};
  if (link.version() < kStoredClosesVersion) return link.tell(news);
  link.ask(std::move(news), Lane::urgent, [](const Reply&) {});
}

void Workstation::fetch_next_block() {
  const uint32_t block = unfetched_.back();
  unfetched_.pop_back();
  fetching_++;
  context_.statistics.fetches_asked++;
  const auto& blocks = project_.workspace.nodes[project_.workspace.child(0, "blocks")].children;
  const uint64_t nodes = (own_.size() - blocks.front()) / blocks.size();
  link_.ask(FetchTree{{ino_of({Tree::own, block})}, kBlockBytes, UINT64_MAX}, Lane::bulk,
            [this, nodes, began = Clock::now(), files = uint64_t{0}](const Reply& reply) mutable {
              if (reply.error == ECANCELED) return;
              check_fetched(reply, files);
              if (reply.more) return;
              expect(reply.error == 0 && files >= nodes, "a fetch left out some of a block");
              context_.statistics.note_fetch(Clock::now() - began);
              fetching_--;
              advance();
            });
}

void Workstation::check_fetched(const Reply& reply, uint64_t& files) {
  absl::flat_hash_set<Hash, std::hash<Hash>> contents;
  for (const Chunk& chunk : reply.facts.chunks) contents.insert(hash_chunk(chunk.bytes));
  for (const Inode& inode : reply.facts.inodes) {
    const uint64_t node = distance(top_, inode.ino);
    if (node >= own_.size()) return expect(false, "a fetch gave a stranger's file");
    const bool is_edited = own_[node].content > 0;
    expect(inode.version == own_[node].version &&
               (inode.is_folder() ||
                (contents.contains(inode.content) &&
                 (is_edited || inode.content == volume_.original.inodes[node].content))),
           "a fetch was wrong, or did not show what had been saved");
    files++;
  }
}

void Workstation::verify() {
  if (!last_output_) return void(context_.statistics.finished++);
  link_.ask(FetchInodes{{last_output_->first}, kBlockBytes}, Lane::urgent,
            [this](const Reply& reply) {
              const std::vector<Chunk>& chunks = reply.facts.chunks;
              expect(chunks.size() == 1 && hash_chunk(chunks[0].bytes) == last_output_->second,
                     "a saved file is missing or wrong");
              context_.statistics.finished++;
            });
}

void HeaderEditor::edit() {
  uint32_t node = 0;
  while (volume_.shared.inodes[node].is_folder())
    node = context_.random() % volume_.shared.inodes.size();
  Project::Header& header = volume_.headers[node];
  header.edits_on_their_way++;
  StepWriter steps;
  steps.add(Mutation{.verb = Verb::write,
                     .time = wall_time().count(),
                     .ino = volume_.shared.ino(node),
                     .data = make_text(context_.random, 800)});
  submit(std::move(steps), [this, &header, start = Clock::now()](const Judgement& judgement) {
    expect(judgement.verdict.outcome == Outcome::passed, "a header could not be rewritten");
    for (const Inode& saved : judgement.verdict.inodes) header.saved = saved.version;
    header.edits_on_their_way--;
    context_.statistics.note_header(Clock::now() - start);
  });
}

}  // namespace ahead::tools::lab
