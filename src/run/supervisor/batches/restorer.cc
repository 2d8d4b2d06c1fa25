#include "run/supervisor/batches/restorer.h"

#include <fcntl.h>

#include <set>

#include "fs/blocks.h"
#include "run/supervisor/start/region.h"
#include "wire/protocol/steps.h"

namespace ahead::run {
namespace {

using Victim = Restorer::Victim;

// Bounds the memory that the bytes of a large file take on their way back.
constexpr size_t kMostUnanswered = 256;

// The inode that loses a name or bytes by this change, if any.
Ino victim_of(const Change& change) {
  if (change.mutation.changes_bytes()) return change.destroys ? change.mutation.ino : Ino::none;
  for (const Touch& touch : std::span(change.plan.touches, change.plan.touch_count)) {
    if (touch.role == Touch::Role::named && touch.links < 0) return touch.ino;
  }
  return Ino::none;
}

// A saved change, and what is needed to take it back.
struct Damage {
  const Change* change;
  const Victim* victim;                // null if it destroyed nothing
  std::vector<const Change*> earlier;  // changes of the victim's bytes in the same batch
  bool is_victim_new = false;          // that batch created it
};

// Reads a file as it was just before a change.
class OldContent {
 public:
  OldContent(CacheView cache, const Damage& damage) : cache_(cache), damage_(damage) {}

  // The range lies within one block. Empty if the cache does not have it.
  std::optional<std::string> read(uint64_t offset, uint64_t length) const {
    const Victim& victim = *damage_.victim;
    if (!victim.root) return std::nullopt;
    Hash hash = offset < victim.root_size ? *victim.root : Hash{};
    for (int height = height_for(victim.root_size); height > 0; height--) {
      const auto child = read_chunk(hash, child_towards(offset, height) * sizeof hash, sizeof hash);
      if (!child) return std::nullopt;
      std::ranges::copy(*child, hash.bytes.begin());
    }
    std::optional<std::string> bytes = read_chunk(hash, offset % kBlockBytes, length);
    if (!bytes) return std::nullopt;
    for (const Change* change : damage_.earlier) {
      const Patch& patch = change->patch;
      const uint64_t end = std::min(offset + length, patch.end());
      for (uint64_t at = std::max(offset, patch.offset); at < end; at++)
        (*bytes)[at - offset] = patch.verb == Verb::write ? patch.data[at - patch.offset] : '\0';
    }
    return bytes;
  }

 private:
  // A chunk reads as zeros beyond its end.
  std::optional<std::string> read_chunk(const Hash& hash, uint64_t offset, uint64_t length) const {
    std::string bytes(length, '\0');
    if (hash.empty()) return bytes;
    const std::optional<ChunkPlace> place = cache_.find_chunk(hash, damage_.victim->inode.ino);
    if (!place) return std::nullopt;
    if (offset >= place->length) return bytes;
    const auto segment = open_file(
        std::string(job().settings.segments.text()) + std::to_string(place->segment), O_RDONLY);
    const size_t stored = std::min<uint64_t>(length, place->length - offset);
    if (!segment || ::pread(segment->get(), bytes.data(), stored,
                            static_cast<off_t>(place->offset + offset)) != as_word(stored))
      return std::nullopt;
    return bytes;
  }

  CacheView cache_;
  const Damage& damage_;
};

// Sends the batches of one restoration. Each repair has batches of its own, so one that a colleague
// has got in the way of does not stop the others.
class Repairs {
 public:
  Repairs(CacheView cache, const Restorer::Link& link) : cache_(cache), link_(link) {}

  void undo_name_change(const Damage& damage) {
    const Mutation& made = damage.change->mutation;
    const Plan& plan = damage.change->plan;
    const Ino folder = current(made.folder), to_folder = current(made.to_folder);
    if (made.verb == Verb::rename) {
      expect(to_folder, made.to_name, plan.to_name_leads_to);
      expect(folder, made.name, plan.name_leads_to);
      add({.verb = Verb::rename,
           .flags = made.flags & Mutation::kExchange,
           .folder = to_folder,
           .name = made.to_name,
           .to_folder = folder,
           .to_name = made.name});
      if (damage.victim) bring_back(damage, to_folder, made.to_name);
    } else if (made.verb == Verb::remove) {
      bring_back(damage, folder, made.name);
    } else {
      const bool is_folder = made.verb == Verb::create && S_ISDIR(made.mode);
      expect(folder, made.name, plan.name_leads_to);
      add({.verb = Verb::remove,
           .flags = is_folder ? Mutation::kFolder : 0u,
           .folder = folder,
           .name = made.name});
    }
    end_repair();
  }

  // `changes` are all that were made to the file's bytes from the first destructive one on.
  void undo_byte_changes(const Damage& first, std::span<const Change* const> changes) {
    const Inode& before = first.victim->inode;
    std::set<uint64_t> blocks;
    for (const Change* change : changes) {
      const uint64_t end = std::min(change->patch.end(), before.size);
      for (uint64_t at = change->patch.offset; at < end; at += kBlockBytes - at % kBlockBytes)
        blocks.insert(at / kBlockBytes);
    }
    const Ino ino = current(before.ino);
    if (!rewritten_.contains(before.ino))
      steps_.add(Guess{Aspect::content, ino, {}, before.content_version + changes.size()});
    rewrite(first, ino, blocks);
    end_repair();
  }

  bool finish() {
    while (unanswered_ > 0) await_verdict();
    return is_complete_;
  }

 private:
  // A removed folder cannot be linked again, and nor can somebody else's file. They are made anew.
  void bring_back(const Damage& damage, Ino folder, std::string_view name) {
    const Inode& before = damage.victim->inode;
    const bool is_made_anew = before.is_folder() || (before.is_file() && before.links == 1 &&
                                                     !job().settings.user.owns(before));
    Ino ino = current(before.ino);
    if (is_made_anew) {
      const JobLock lock;
      ino = replacements_[before.ino] = job().inos.peek();
      job().inos.current.next += ino != Ino::none;
    }
    add({.verb = is_made_anew ? Verb::create : Verb::link,
         .ino = ino,
         .folder = folder,
         .name = name,
         .mode = is_made_anew ? before.mode : 0});
    // The bytes of a file that one batch makes and removes may never have been sent.
    if (!before.is_file() || before.links > 1 || !(is_made_anew || damage.is_victim_new)) return;
    std::set<uint64_t> blocks;
    for (uint64_t at = 0; at < before.size; at += kBlockBytes) blocks.insert(at / kBlockBytes);
    rewritten_.insert(before.ino);
    rewrite(damage, ino, blocks);
  }

  // Does nothing unless all of the blocks can be had.
  void rewrite(const Damage& damage, Ino ino, const std::set<uint64_t>& blocks) {
    const Inode& before = damage.victim->inode;
    const OldContent old(cache_, damage);
    const auto read = [&](uint64_t block) {
      return old.read(block * kBlockBytes,
                      std::min(kBlockBytes, before.size - block * kBlockBytes));
    };
    if (!std::ranges::all_of(blocks, [&](uint64_t block) { return read(block).has_value(); })) {
      steps_ = {};
      is_complete_ = false;
      return;
    }
    for (const uint64_t block : blocks) {
      const std::optional<std::string> bytes = read(block);
      is_complete_ &= bytes.has_value();
      if (bytes)
        add({.verb = Verb::write, .ino = ino, .offset = block * kBlockBytes, .data = *bytes});
      if (steps_.size() >= kBatchTargetBytes) send();
    }
    add({.verb = Verb::resize, .ino = ino, .offset = before.size});
    // Otherwise make would take an old object file for a new one. Only an owner can set the time.
    if (ino != before.ino || job().settings.user.owns(before)) {
      add({.verb = Verb::set_attributes,
           .flags = Mutation::kSetMtime,
           .ino = ino,
           .mtime = before.mtime});
    }
  }

  Ino current(Ino ino) const {
    const auto replacement = replacements_.find(ino);
    return replacement == replacements_.end() ? ino : replacement->second;
  }

  void expect(Ino folder, std::string_view name, Ino leads_to) {
    steps_.add(Guess{Aspect::name, folder, name, static_cast<uint64_t>(current(leads_to))});
  }

  void add(Mutation mutation) {
    mutation.time = read_clock(CLOCK_REALTIME) + job().settings.clock_offset;
    steps_.add(mutation);
  }

  void send() {
    if (steps_.count() == 0) return;
    last_sent_ = link_.send(std::exchange(steps_, {}).finish(), last_sent_);
    if (++unanswered_ == kMostUnanswered) await_verdict();
  }

  void end_repair() {
    send();
    last_sent_ = 0;
  }

  void await_verdict() {
    is_complete_ &= link_.await_verdict().outcome == Verdict::Outcome::passed;
    unanswered_--;
  }

  CacheView cache_;
  const Restorer::Link& link_;
  StepWriter steps_;
  uint64_t last_sent_ = 0;  // of this repair
  size_t unanswered_ = 0;
  bool is_complete_ = true;
  std::map<Ino, Ino> replacements_;
  std::set<Ino> rewritten_;  // whose versions we can no longer predict
};

// Those of the changes of names that must be taken back, in their order: the ones that destroyed
// something, and the ones that have since put something else under a name that is needed.
std::vector<const Damage*> name_changes_to_undo(const std::vector<Damage>& damages) {
  std::set<std::pair<Ino, std::string_view>> needed;
  std::vector<const Damage*> chosen;
  for (const Damage& damage : damages) {
    const Mutation& made = damage.change->mutation;
    if (made.verb > Verb::rename) continue;
    const std::pair from(made.folder, made.name), to(made.to_folder, made.to_name);
    if (!damage.victim && !needed.contains(from) && !needed.contains(to)) continue;
    chosen.push_back(&damage);
    needed.insert(from);
    if (made.verb == Verb::rename) needed.insert(to);
  }
  return chosen;
}

}  // namespace

void Restorer::note(const Change& change) {
  const Ino ino = change.is_saved ? Ino::none : victim_of(change);
  if (ino == Ino::none) return;
  victims_.erase(victims_.begin(), victims_.upper_bound(job().journal.released));
  const Overlay::Node& node = *job().overlay.find(ino);
  victims_.emplace_hint(
      victims_.end(), change.at,
      Victim{node.saved, node.root_is_newer ? std::nullopt : std::optional(node.root),
             node.root_size});
}

bool Restorer::restore(const BatchRange& unreleased, Position lost, const Link& link) const {
  std::vector<Damage> damages;
  std::map<Ino, std::vector<const Change*>> in_batch;  // creations, and changes of bytes
  for_each_record(*unreleased.after, *unreleased.boundary, [&](Record& record) {
    if (record.as<Boundary>()) in_batch.clear();
    const Change* change = record.as<Change>();
    if (!change || !change->is_saved) return;
    if (change->at > lost) {
      Damage& damage = damages.emplace_back(change, nullptr);
      if (const auto victim = victims_.find(change->at); victim != victims_.end()) {
        damage.victim = &victim->second;
        damage.earlier = in_batch[victim->second.inode.ino];
        damage.is_victim_new = std::erase_if(damage.earlier, [](const Change* earlier) {
                                 return earlier->mutation.verb == Verb::create;
                               }) > 0;
      }
    }
    if (change->mutation.verb == Verb::create || change->mutation.changes_bytes())
      in_batch[change->mutation.ino].push_back(change);
  });

  Repairs repairs(cache_, link);
  const std::vector<const Damage*> renamings = name_changes_to_undo(damages);
  for (auto damage = renamings.rbegin(); damage != renamings.rend(); ++damage)
    repairs.undo_name_change(**damage);

  std::map<Ino, std::pair<const Damage*, std::vector<const Change*>>> overwritten;
  for (const Damage& damage : damages) {
    const Mutation& made = damage.change->mutation;
    if (!made.changes_bytes() || (!damage.victim && !overwritten.contains(made.ino))) continue;
    auto& [first, changes] = overwritten[made.ino];
    if (!first) first = &damage;
    changes.push_back(damage.change);
  }
  for (const auto& [ino, file] : overwritten) repairs.undo_byte_changes(*file.first, file.second);
  return repairs.finish();
}

}  // namespace ahead::run
