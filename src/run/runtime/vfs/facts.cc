#include "run/runtime/vfs/facts.h"

#include <unistd.h>

#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/late_times.h"
#include "run/runtime/vfs/memo.h"

namespace ahead::run {
namespace {

auto& contended_name_slot(Ino file) {
  return program()
      .contended_names[static_cast<uint64_t>(file) % std::size(program().contended_names)];
}

// A file that keeps being replaced is a new inode each time, whose own facts never become
// contended. They would fail just as often, since its removal changes them.
bool is_behind_contended_name(Ino file) {
  const auto& slot = contended_name_slot(file);
  return slot.file == file && job().contended.has(slot.name);
}

// While others keep looking at what the job changes, the sequencer gives those changes later times
// than the overlay shows.
bool has_doubtful_times(Ino ino) {
  return job().contended.has(key_of_own_times()) && job().overlay.might_have(ino);
}

Position last_change_of(Ino ino) {
  const JobLock lock;
  const Overlay::Node* node = job().overlay.find(ino);
  return node ? node->stamp.at() : 0;
}

long need_inode(Ino ino) { return need_cached({.kind = Miss::Kind::inode, .ino = ino}); }

// A change to one aspect does not tie those who rely on another to its maker.
const WriterStamp* stamp_for(const Overlay::Node* node, Aspect aspect) {
  const bool changed = node && (node->saved.ino == Ino::none ||
                                version_of(node->now, aspect) != version_of(node->saved, aspect));
  return changed ? &node->stamp : nullptr;
}

std::optional<Ino> cached_name(Ino folder, std::string_view name) {
  if (name != "..") return program().cache.find_name(folder, name);
  Inode inode;
  if (!program().cache.find_inode(folder, inode)) return std::nullopt;
  return inode.parent;
}

bool overlay_might_have(Ino folder, std::string_view name, Key key) {
  return name == ".." ? job().overlay.might_have(folder) : job().overlay.might_have_name(key);
}

long need_new_value() REQUIRES_JOB_LOCK {
  return need_progress("a colleague's change", job().journal.progress);
}

// For `stat`, which may be told the times that a colleague is about to give a folder: see
// run/supervisor/batches/warnings.h.
long guess_attributes_locked(Ino ino, Inode& inode) REQUIRES_JOB_LOCK {
  WarnedFacts& warned = job().warned;
  const Key key = key_of(ino, Aspect::attributes);
  WarnedFacts::Foretold* const foretold =
      warned.might_have(key) ? warned.find_foretold(ino) : nullptr;
  if (!foretold) return read_and_guess_locked(ino, Aspect::attributes, inode);
  AHEAD_PASS(read_unguessed_locked(ino, inode));
  if (job().overlay.find(ino)) return need_new_value();
  if (inode.version >= foretold->folder.version)
    return read_and_guess_locked(ino, Aspect::attributes, inode);
  if (version_of(inode, Aspect::access) != version_of(foretold->folder, Aspect::access))
    return need_new_value();
  // No batch can pass with both the old times and the new.
  if (job().journal.last_boundary() < foretold->warning)
    return need_progress("a colleague's change", job().processes.batch_closed);
  inode = foretold->folder;
  // A leased read takes place at once, and so would come before this guess does.
  thread().leases.are_allowed = false;
  AHEAD_PASS(
      guess_locked({Aspect::attributes, ino, {}, version_of(inode, Aspect::attributes)}, nullptr));
  // Like a change of its own, this is one that an outsider may still find missing.
  actor().antecedents.change = actor().horizon;
  if (foretold->first_use == 0) foretold->first_use = job().journal.tail();
  return 0;
}

}  // namespace

// A process that sees an effect of ours at this very moment finds us speculative already, so the
// worst that can come of that is its being rolled back with us.
bool guess_quickly(const Guess& guess, Key key, Position after) {
  thread().guesses++;
  if (follows_local_effect() || job().warned.might_have(key)) return false;
  GuessMemo memo(key);
  if (memo.has(guess) || read_under_lease(guess)) return true;
  if (casts_doubt(guess)) return false;
  GuessBuffer* guesses = own_guesses();
  return guesses && actor().may_guess() && guesses->try_to_add(guess, after) && (memo.note(), true);
}

long guess_locked(const Guess& guess, const WriterStamp* overlay_stamp) {
  Process& me = actor();
  const Key key = key_of(guess);
  if (job().warned.is_paused(key)) return need_new_value();
  // A check would need a hold, for whose end the colleague would have to wait.
  if (job().warned.may_be_contested(key) && me.last_untold())
    AHEAD_PASS(take_turn_after(me.last_untold()));
  if (me.must_check_guesses()) AHEAD_PASS(open_guess_check());
  if (follows_local_effect()) note_guess_after_effect(guess);
  if (!overlay_stamp && (GuessMemo(key).has(guess) || read_under_lease(guess))) return 0;
  if (!me.may_guess()) return need_checkpoint();
  thread().guesses +=
      overlay_stamp != nullptr;  // any other has been counted as it was tried quickly
  const bool is_doubtful = casts_doubt(guess);
  me.guess(thread().number, guess, overlay_stamp != nullptr);
  if (is_doubtful) me.antecedents.doubtful_name = me.horizon;
  if (overlay_stamp) {
    me.antecedents.change = me.horizon;
    overlay_stamp->inform(me);
  } else {
    GuessMemo(key).note();
  }
  return 0;
}

long read_unguessed_locked(Ino ino, Inode& inode) {
  if (const Overlay::Node* node = job().overlay.find(ino)) {
    inode = node->now;
    return 0;
  }
  return program().cache.find_inode(ino, inode) ? 0 : need_inode(ino);
}

long read_and_guess_locked(Ino ino, Aspect aspect, Inode& inode) {
  AHEAD_PASS(read_unguessed_locked(ino, inode));
  Overlay::Node* node = job().overlay.find(ino);
  if (node && aspect != Aspect::access) node->version_seen = true;
  if (node && aspect == Aspect::attributes && node->time_shown_at <= node->last_change &&
      may_use_times_shown())
    node->time_shown_at = job().journal.tick();
  return guess_locked({.aspect = aspect, .ino = ino, .value = version_of(inode, aspect)},
                      stamp_for(node, aspect));
}

long look_up_and_guess_locked(Ino folder, std::string_view name, std::string_view path,
                              Ino& found) {
  const Overlay::Node* node = job().overlay.find(folder);
  const WriterStamp* stamp = nullptr;
  if (node && name == "..") {
    found = node->now.parent;
    if (found != node->saved.parent) stamp = &node->stamp;
  } else if (const Overlay::Name* changed = node ? job().overlay.find(folder, name) : nullptr) {
    found = changed->leads_to;
    stamp = &changed->stamp;
  } else if (node && node->saved.ino == Ino::none) {
    found = Ino::none;
  } else if (const std::optional<Ino> cached = cached_name(folder, name)) {
    found = *cached;
  } else {
    return name == ".." ? need_inode(folder)
                        : need_cached({.kind = Miss::Kind::name, .ino = folder}, path);
  }
  return guess_locked({Aspect::name, folder, name, static_cast<uint64_t>(found)}, stamp);
}

bool must_ask(Key key) {
  if (actor().back_off_for == 0) return job().contended.has(key);
  actor().back_off_for--;
  return true;
}

long fetch_fresh(Miss miss, std::string_view path) {
  Stall& state = thread().stall;
  const bool may_yield = state.may_yield && !thread().waits_at_end;
  AHEAD_PASS(wait_until_committed("a file that keeps changing"));
  // Only a question follows, so Ctrl-C may still get in. The answer is lost if the call starts
  // over, so another thread has to wait a little.
  state.may_yield = may_yield;
  state.lost_waits = std::max<uint8_t>(state.lost_waits, 1);
  miss.fresh = true;
  need_cached(miss, path);
  return satisfy_need();
}

long read_unguessed(Ino ino, Inode& inode) {
  if (!job().overlay.might_have(ino) && program().cache.find_inode(ino, inode)) return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return read_unguessed_locked(ino, inode); });
}

bool read_folder_unguessed(Ino ino, Inode& inode) {
  const bool keeps_rights = job().overlay.last_change_of_rights() <= job().journal.confirmed ||
                            !job().overlay.might_have(ino);
  return keeps_rights && program().cache.find_inode(ino, inode) && inode.is_folder();
}

long read_and_guess(Ino ino, Aspect aspect, Inode& inode) {
  const Key key = key_of(ino, aspect);
  if (aspect == Aspect::attributes && has_doubtful_times(ino))
    AHEAD_PASS(wait_until_committed("the time of a file that others watch", last_change_of(ino)));
  const bool contended = must_ask(key) || is_behind_contended_name(ino);
  if (contended) AHEAD_PASS(fetch_fresh({.kind = Miss::Kind::inode, .ino = ino}));
  // All that we depend on is committed, so any change that the overlay still has can count as later
  // than this look.
  if (contended && aspect == Aspect::attributes && program().cache.find_inode(ino, inode)) return 0;
  const Position after = job().journal.published();
  if (!job().overlay.might_have(ino) && program().cache.find_inode(ino, inode)) {
    const Guess guess{.aspect = aspect, .ino = ino, .value = version_of(inode, aspect)};
    if (contended || guess_quickly(guess, key, after)) return 0;
  }
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    return aspect == Aspect::attributes ? guess_attributes_locked(ino, inode)
                                        : read_and_guess_locked(ino, aspect, inode);
  });
}

long look_up_and_guess(Ino folder, std::string_view name, std::string_view path, Ino& found) {
  const Key key = key_of(folder, name);
  const bool contended = name != ".." && must_ask(key);
  if (contended) AHEAD_PASS(fetch_fresh({.kind = Miss::Kind::name, .ino = folder}, name));
  const Position after = job().journal.published();
  if (!overlay_might_have(folder, name, key)) {
    if (const std::optional<Ino> cached = cached_name(folder, name)) {
      found = *cached;
      if (contended) contended_name_slot(found) = {key, found};
      const Guess guess{Aspect::name, folder, name, static_cast<uint64_t>(found)};
      if (contended || guess_quickly(guess, key, after)) return 0;
    }
  }
  return with_job_lock(
      [&]() REQUIRES_JOB_LOCK { return look_up_and_guess_locked(folder, name, path, found); });
}

bool can_guess_dot_dot(const Inode& folder) {
  return job().settings.user.may(X_OK, folder) && !job().contended.has(key_of(folder.ino, ".."));
}

long guess_parent(Ino folder, Ino& parent) {
  Inode inode;
  AHEAD_PASS(read_unguessed(folder, inode));
  if (can_guess_dot_dot(inode)) return look_up_and_guess(folder, "..", {}, parent);
  AHEAD_PASS(read_and_guess(folder, Aspect::attributes, inode));
  return parent = inode.parent, 0;
}

}  // namespace ahead::run
