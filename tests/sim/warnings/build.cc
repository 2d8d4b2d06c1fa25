#include "sim/warnings/build.h"

namespace ahead::sim {

Build::Build(Office& office, Judge& judge, uint64_t first_number, Habits habits)
    : office_(office),
      judge_(judge),
      habits_(std::move(habits)),
      stream_{first_number},
      last_number_(first_number) {
  AskWarnings wish{stream_};
  for (const Ino folder : habits_.folders) {
    folders_[folder] = judge_.latest(folder);
    headers_[folder] = {folders_[folder].content_version, judge_.header_in(folder)};
    wish.facts.push_back({Aspect::attributes, folder});
    wish.facts.push_back({Aspect::name, folder, std::string(kHeader)});
  }
  office_.on_new_values = [this](const Facts& facts) { take(facts); };
  office_.warnings.begin(stream_, {},
                         [this, socket = std::make_shared<Channel>()](const ToJob& message) {
                           socket->send(delay_of(kMillisecond), [this, message] {
                             const auto* const warning = std::get_if<Warning>(&message);
                             warning ? hear(*warning) : hear(std::get<WarningEnd>(message));
                           });
                         });
  office_.warnings.ask(wish);
  keep_doing(20 * kMillisecond, [this] { compile(); });
  keep_doing(one_of({40, 200}) * kMillisecond, [this] { close_batch(); });
}

void Build::compile() {
  if (is_winding_down_ || open_batches_ > 8) return;
  const Ino folder = one_of(habits_.folders);
  Compile compile{folders_[folder], headers_[folder].second, judge_.local_counter};
  for (const auto& [id, warning] : warnings_) {
    if (std::ranges::count(warning.facts, folder, &Subject::ino) == 0) continue;
    if (warning.foretold.empty() || compile.foretold_by != 0) return count("compiles paused");
    compile.folder = warning.foretold.front();
    compile.foretold_by = id;
  }
  open_.compiles.push_back(compile);
}

void Build::close_batch() {
  unsent_.push_back(std::exchange(open_, {}));
  send_ready();
}

void Build::send_ready() {
  while (!unsent_.empty() &&
         std::ranges::none_of(unsent_.front().compiles, &Compile::foretold_by)) {
    const Draft draft = std::move(unsent_.front());
    unsent_.pop_front();
    if (!draft.compiles.empty()) send(draft.compiles);
    for (const uint64_t warning : draft.marks) {
      if (!percent(habits_.lost_marks_percent)) office_.warnings.mark({stream_, warning, last_id_});
    }
  }
}

void Build::send(const std::vector<Compile>& compiles) {
  StepWriter steps;
  for (const auto& [folder, header, count, foretold_by] : compiles) {
    steps.add(Guess{Aspect::attributes, folder.ino, {}, folder.version});
    steps.add(Guess{Aspect::name, folder.ino, kHeader, uint64_t(header)});
  }
  if (const std::string name = concat(++last_number_); habits_.output != Ino::none && percent(30)) {
    steps.add(Mutation{.verb = Verb::create,
                       .time = now(),
                       .ino = in_volume(volume_of(habits_.output), last_number_),
                       .folder = habits_.output,
                       .name = name,
                       .mode = S_IFREG | 0666});
  }
  Batch batch{stream_, ++last_id_, unanswered_id_, std::move(steps).finish()};
  batch.assumed_groups.emplace();
  unanswered_id_ = last_id_;
  open_batches_++;
  office_.submit(std::move(batch),
                 [this, compiles](const Batch& sent, const Result<Judgement>& judged) {
                   open_batches_--;
                   expect(bool(judged), "a batch was given up");
                   const Verdict::Outcome outcome = judged->verdict.outcome;
                   if (outcome == Verdict::Outcome::failed || unanswered_id_ == sent.id)
                     unanswered_id_ = 0;
                   if (outcome == Verdict::Outcome::failed) failures_++, take(judged->facts);
                   if (outcome != Verdict::Outcome::passed)
                     return trace("batch ", uint64_t(stream_), ".", sent.id, " has not passed");
                   count("compiles confirmed", compiles.size());
                   for (const Compile& compile : compiles)
                     judge_.job_saw(compile.folder, compile.count);
                 });
}

void Build::take(const Facts& facts) {
  for (const Inode& inode : facts.inodes) {
    if (!folders_.contains(inode.ino)) continue;
    expect(judge_.was_committed(inode), "a new value was told before its commit");
    if (inode.version > folders_[inode.ino].version) folders_[inode.ino] = inode;
  }
  for (const Names& names : facts.names) {
    const auto header = std::ranges::find(names.names, kHeader, &Name::name);
    if (header != names.names.end())
      headers_[names.folder] = std::max(headers_[names.folder], {names.version, header->ino});
  }
}

void Build::hear(const Warning& warning) {
  expect(warnings_.emplace(warning.id, warning).second, "two warnings have one id");
  trace("job ", uint64_t(stream_), " hears warning ", warning.id);
  open_.marks.push_back(warning.id);
  close_batch();
}

void Build::hear(const WarningEnd& end) {
  expect(warnings_.erase(end.warning) == 1, "a warning has ended twice");
  trace("job ", uint64_t(stream_), " hears the end of ", end.warning,
        end.came_true ? ", as foretold"
        : end.clock   ? ""
                      : ", from its daemon");
  const auto settle = [&](Draft& draft) {
    std::erase_if(draft.compiles, [&](const Compile& compile) {
      if (compile.foretold_by != end.warning) return false;
      count(end.came_true ? "foretold times that came true" : "foretold times that did not");
      const bool has_looked_too_early = compile.count != judge_.local_counter;
      return (!end.came_true && !is_planted("trusted-times")) ||
             (has_looked_too_early && !is_planted("unrepeated-looks"));
    });
    for (Compile& compile : draft.compiles) {
      if (compile.foretold_by == end.warning) compile.foretold_by = 0;
    }
  };
  std::ranges::for_each(unsent_, settle);
  settle(open_);
  send_ready();
}

}  // namespace ahead::sim
