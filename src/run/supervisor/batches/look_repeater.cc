#include "run/supervisor/batches/look_repeater.h"

#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

Look ask_kernel(const Look& look) {
  const std::string path(look.path());
  if (look.parts & Look::kText) return Look::of_text(path.c_str());
  struct stat status;
  return ::lstat(path.c_str(), &status) == 0 ? Look::of(status, 0)
                                             : Look{.error = static_cast<uint8_t>(errno)};
}

}  // namespace

void LookRepeater::take(const Look& look) {
  entries_[look.anchor.at].push_back({&look, &answers_[look.path()]});
}

// The batch is closed. A process that logs a look for it now sees that, and logs it again.
LookRepeater LookRepeater::of(const BatchRange& range, bool Look::*is_wanted) {
  const Position after = range.after->at, before = range.boundary->at;
  std::vector<LookBlock*> blocks;
  {
    const JobLock lock;
    job().looks.for_each_block_between(after, before,
                                       [&](LookBlock& block) { blocks.push_back(&block); });
  }
  LookRepeater repeater;
  for (LookBlock* block : blocks) {
    block->for_each([&](const Look& look) {
      if (look.*is_wanted && look.anchor.at > after && look.anchor.at < before) repeater.take(look);
    });
  }
  return repeater;
}

LookRepeater LookRepeater::of_checks(const BatchRange& range) {
  const bool may_have_checks = range.boundary->as<Boundary>()->last_effect > range.after->at;
  return may_have_checks ? of(range, &Look::is_checked) : LookRepeater();
}

LookRepeater LookRepeater::of_looks_after_output(const BatchRange& range) {
  const bool has_any = range.boundary->as<Boundary>()->has_looks_after_output;
  return has_any ? of(range, &Look::follows_output) : LookRepeater();
}

void LookRepeater::take_dated(Position after, Position before) {
  job().looks.for_each([&](const Look& look) {
    if (!look.is_checked && !look.follows_output && look.anchor.at > after &&
        look.anchor.at < before)
      take(look);
  });
}

const Look* LookRepeater::repeat(Position anchor) {
  const auto anchored = entries_.find(anchor);
  if (anchored == entries_.end()) return nullptr;
  for (const auto& [look, answer] : anchored->second) {
    if (answer->generation != generation_) *answer = {ask_kernel(*look), generation_};
    if (!look->is_borne_out_by(answer->now)) return look;
  }
  return nullptr;
}

void LookRepeater::blame_changed(Blame& blame) {
  for (const auto& [anchor, entries] : entries_) {
    const Look* const changed = repeat(anchor);
    if (!changed) continue;
    blame.wrong.push_back({.at = anchor, .process = changed->anchor.process});
    const std::string path(changed->path());
    blame.add_cause({path.empty() ? "a local file" : path, "was changed"});
  }
}

}  // namespace ahead::run
