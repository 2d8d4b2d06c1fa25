#include "client/fuse/lookup/walk.h"

#include <signal.h>

#include <algorithm>

#include "client/fuse/kernel/traits.h"
#include "client/fuse/lookup/lookup_prediction.h"

namespace ahead::client::mount {
namespace {

constexpr int kMostRenewals = 8;
constexpr int kTriesOfAReopenedFolder = 20;

std::string_view folder_part_of(std::string_view path) {
  return path.substr(0, path.rfind('/', path.find_last_not_of('/')) + 1);
}

std::string_view last_name_of(std::string_view path) {
  path.remove_prefix(folder_part_of(path).size());
  return path.substr(0, path.find('/'));
}

StepWriter steps_of(std::span<const Guess> guesses) {
  StepWriter steps;
  for (const Guess& guess : guesses) steps.add(guess);
  return steps;
}

}  // namespace

void Walk::resume(const Place& looked_up) {
  // To read the caller's system call takes as long as all the rest of a leased look-up.
  if (std::exchange(next_, {}) == looked_up && looked_up.folder != Ino::none) return;
  std::optional<SystemCall> call = caller_.system_call();
  if (call && call == call_) return;
  // Guesses that are open stay so if we merely failed to look.
  if (call) {
    open_guesses_ = {};
    some_confirmed_ = careful_ = doomed_ = false;
  }
  dot_dot_.forget();
  call_ = std::move(call);
  paths_ = call_ ? call_->paths : std::vector<CallPath>{};
  found_ = {};
  found_before_ = listed_ = {};
  answer_ = Answer::none;
  is_at_start_ = true;
}

bool Walk::is_last_name(std::string_view name) const {
  return std::ranges::any_of(paths_, [&](const CallPath& path) {
    return path.goal != Goal::pass_through && last_name_of(path.text) == name;
  });
}

Walk::Stage Walk::stage_at(Ino ino) {
  if (!call_ || paths_.empty())
    return call_ && call_->tests_for == X_OK ? Stage::arrived : Stage::unknown;
  const std::string_view text = paths_[0].text, last = last_name_of(text);
  const bool is_top = text.starts_with(mount_path_) &&
                      text.find_first_not_of('/', mount_path_.size()) == std::string_view::npos;
  if (paths_.size() == 1 && (call_->on_descriptor || is_top || stays_in_place(text)))
    return Stage::arrived;
  const bool ends_in_name = !last.empty() && last != "." && last != ".." && !is_top;
  if (is_at_start_) return ends_in_name && knows_every_name() ? Stage::searching : Stage::unknown;
  if (!by_number_ && found_.is_folder() && passes_through() && !is_last_name(name_))
    return Stage::searching;
  if (found_.ino != ino || paths_.size() != call_->paths.size() || paths_.size() > 1)
    return Stage::unknown;
  if (!by_number_ && (name_ != last || !names_after(paths_, name_).empty())) return Stage::unknown;
  if (by_number_ && last != std::to_string(uint64_t(ino))) return Stage::unknown;
  // The thread's next call may be just like this one, and cannot then be told from it.
  is_at_start_ = !call_->runs;
  return Stage::arrived;
}

bool Walk::may_kernel_refuse(const Inode& folder, std::string_view name, const Inode& found) const {
  if (!MountTraits::does_kernel_check || found.ino == Ino::none || found.uid == share_.user().uid ||
      !is_last_name(name))
    return false;
  return (folder.mode & S_ISVTX) || paths_[0].goal == Goal::set_attributes ||
         paths_[0].goal == Goal::link_source;
}

Error Walk::give_up_doomed() {
  doomed_ = false;
  open_guesses_ = {};  // from here, the kernel does begin the whole call again
  return start_again();
}

// A path may also end in /proc/self/fd, or in a symlink.
Place Walk::source_of(Ino ino) const {
  const std::optional<Place> way = open_guesses_.way_to(ino);
  const bool is_named = way && last_file_.ino == ino && call_ && !call_->paths.empty() &&
                        last_name_of(call_->paths[0].text) == way->name;
  return is_named ? *way : Place{};
}

bool Walk::is_move() const {
  if (paths_.empty() || paths_[0].goal != Goal::rename_source) return false;
  return paths_[0].start != paths_[1].start ||
         folder_part_of(paths_[0].text) != folder_part_of(paths_[1].text);
}

bool Walk::may_hold_move_lock(std::string_view name) const {
  return is_move() &&
         (last_name_of(paths_[0].text) == name || last_name_of(paths_[1].text) == name);
}

Result<Inode> Walk::look_up(Ino folder, std::string_view name) {
  by_number_ = false;
  // When a name that the kernel knows fails or has changed, it forgets it and asks once more.
  const bool again = folder == folder_ && name == name_;
  is_again_ = again;
  // If the thread makes the same call again, that is a new walk.
  if (std::exchange(may_have_ended_, false) && !again) careful_ = false;
  if (doomed_ && again) return Inode{};
  if (!again) found_before_ = found_.ino;
  const Place before{std::exchange(folder_, folder), std::exchange(name_, std::string(name))};
  const Status climbed = guess_dot_dots();
  const bool may_doom = !open_guesses_.empty() && goes_on(folder, name, {});
  Result<Inode> found = !climbed            ? climbed.error()
                        : is_astray(folder) ? start_again()
                                            : answer(folder, name);
  if (found && found->is_folder()) found = check_search_for_dots(*found);
  if (!again) has_moved_ = false;
  if (found && !call_ && !again) found = notice_move(before, *found);
  last_found_ = found ? *found : Inode{};
  if (last_found_.is_file()) last_file_ = last_found_;
  if (found) open_guesses_.note_look_up({folder, name_}, found->ino);
  doomed_ = may_doom && !found && found.error().code == ESTALE;
  if (doomed_) found = Inode{};
  found_ = found ? *found : Inode{};
  some_confirmed_ |= answer_ != Answer::guessed;
  if (!found) answer_ = Answer::none;
  // An absent name ends a call that changes nothing.
  is_at_start_ = found_.ino == Ino::none && paths_.size() == 1 && paths_[0].goal == Goal::none;
  met_last_victim_ = careful_ && found_.is_folder() && found_.size == 0 && may_be_victim();
  return found;
}

// A folder on which something is mounted is not searched at all.
Result<Inode> Walk::check_search_for_dots(const Inode& folder) {
  if (share_.user().may(X_OK, folder) || !is_searched_for_dots(paths_, name_) ||
      has_mount_point_called(thread_, name_))
    return folder;
  AHEAD_TRY(settle());
  if (share_.user().may(X_OK, folder)) return folder;  // by groups of which the servers have told
  dentries_.refused({folder_, name_});
  return Error{EACCES};
}

bool Walk::may_be_victim() const {
  if (!call_) return moved_victim_ == Place{folder_, name_};
  if (call_->paths.empty()) return false;
  const CallPath& last = call_->paths.back();
  return (last.goal == Goal::remove_folder || last.goal == Goal::rename_target) &&
         last_name_of(last.text) == name_;
}

// The two look-ups may be those of a rename that somebody else has just made: see
// met_source_again(). Only a file can be given a stand-in, since its open can be sent round again.
Result<Inode> Walk::notice_move(const Place& before, const Inode& found) {
  if (found.ino == Ino::none || found.ino != last_found_.ino) return found;
  if (!found.is_folder() && found.links > 1) {
    const Result<Inode> still = share_.fresh_name(before.folder, before.name);
    if (still && still->ino == found.ino) return found;
  }
  if (!found.is_file() && !found.is_symlink()) return start_again();
  has_moved_ = true;
  return found;
}

Result<Inode> Walk::look_up(Ino ino) {
  by_number_ = true;
  is_at_start_ = false;
  has_moved_ = met_last_victim_ = false;
  last_found_ = {};
  answer_ = Answer::none;
  Result<Inode> found = confirmed(ino);
  if (found) {
    found_ = *found;
    answer_ = Answer::confirmed;
  }
  return found;
}

Result<Inode> Walk::answer(Ino ino, std::string_view name) {
  const bool has_deferred = std::exchange(answer_, Answer::confirmed) == Answer::guessed;
  Inode folder;
  if (!share_.cache().find_inode(ino, folder)) return fetch(ino, name);
  std::optional<Inode> found = cached_name(folder, name);
  // A volume confirms the way to its own root. So the volume above, which may be down, is not asked
  // when only that root's inode is missing or out of date.
  const Ino named = found ? Ino::none : share_.cache().find_name(ino, name).value_or(Ino::none);
  if (is_volume_root(named) && !may_sketch(ino, name)) {
    if (const auto root = share_.inode(named); !root && root.error().code == EIO) return root;
    found = cached_name(folder, name);
  }
  if (!found) return fetch(ino, name);
  if (is_leased_passage(folder, name, *found)) {
    answer_ = Answer::none;
    const std::string rest = names_after(paths_, name);
    next_ = {found->ino, rest.substr(0, rest.find('/'))};
    return *found;
  }
  const bool is_sketch = is_volume_root(found->ino) && may_sketch(ino, name);

  // A move had better wait for its folders' servers now, before it keeps other moves waiting.
  const bool waits_early = is_move() && share_.client().is_cut_off();
  const bool defers = !careful_ && !waits_early && goes_on(ino, name, *found) &&
                      may_leave_guesses_open(paths_, some_confirmed_) && knows_every_name() &&
                      !may_kernel_refuse(folder, name, *found) &&
                      !may_meet_other_mount(name, has_deferred);
  std::vector<Guess> guesses = {guess_about(folder, Aspect::access),
                                {Aspect::name, ino, name, static_cast<uint64_t>(found->ino)}};
  // A look-up in it would bring that guess.
  const bool is_next = defers && found->is_folder() && !is_searched_for_dots(paths_, name);
  if (found->ino != Ino::none && !is_next && (defers || !is_sketch)) {
    guesses.push_back(guess_about(*found, defers ? Aspect::access : Aspect::attributes));
  }
  if (defers) {
    for (const Guess& guess : guesses) open_guesses_.add(guess);
    answer_ = Answer::guessed;
    return *found;
  }
  const bool lists =
      !is_sketch && opens_folder() && found->is_folder() && !goes_on(ino, name, *found);
  if (lists) guesses.push_back(guess_about(*found, Aspect::content));
  const Result<size_t> held = settle_with(guesses);
  AHEAD_TRY(held);
  listed_ = lists && *held == guesses.size() ? found->ino : Ino::none;
  // The verdict has brought the true attributes, but the sequencer does not count that as a read,
  // and might backdate a job's change past it. A listing is asked for again anyway.
  if (*held < guesses.size() - (lists ? 1 : 0)) {
    if (*held < 2 || !is_volume_root(found->ino)) return fetch(ino, name);
    const Result<Inode> root = share_.inode(found->ino, true);
    return root || root.error().code == EIO ? root : fetch(ino, name);
  }
  if (is_sketch) answer_ = Answer::none;
  const bool only_looks = paths_.size() == 1 && paths_[0].goal == Goal::none;
  may_have_ended_ = only_looks && !found->is_folder() && !found->is_symlink();
  return *found;
}

bool Walk::is_leased_passage(const Inode& folder, std::string_view name, const Inode& found) const {
  if (!found.is_folder() || !call_ || call_->paths.size() != 1 || paths_[0].goal != Goal::none ||
      !open_guesses_.empty() || is_searched_for_dots(paths_, name))
    return false;
  const Guess guesses[] = {guess_about(folder, Aspect::access),
                           {Aspect::name, folder.ino, name, static_cast<uint64_t>(found.ino)},
                           guess_about(found, Aspect::access)};
  return goes_on(folder.ino, name, found) && share_.client().is_leased(guesses);
}

bool Walk::may_sketch(Ino folder, std::string_view name) const {
  if (!call_ || !call_->keeps_nothing || is_searched_for_dots(paths_, name)) return false;
  const Ino cached = share_.cache().find_name(folder, name).value_or(Ino::none);
  return cached == Ino::none || !dentries_.knows(cached);
}

bool Walk::may_meet_other_mount(std::string_view name, bool has_looked) {
  if (!has_looked) {
    mounts_ = mounts_seen_by(thread_, device_);
    if (paths_[0].goal != Goal::none && mounts_.may_be_read_only) return true;
  }
  return std::ranges::count(mounts_.points, as_in_mount_table(name)) > 0;
}

bool Walk::knows_every_name() const {
  if (!call_) return false;
  const std::span symlinks = std::span(paths_).subspan(call_->paths.size());
  const std::string top = mount_path_.ends_with('/') ? mount_path_ : mount_path_ + '/';
  for (const CallPath& path : paths_) {
    if (path.text.starts_with('/')) {
      if (!path.text.starts_with(top) ||
          heights_of("./" + path.text.substr(top.size()), symlinks).back() > 0)
        return false;
    } else if (&path < symlinks.data() && !dot_dot_.stays_on_mount(path, symlinks)) {
      return false;
    }
  }
  return true;
}

std::optional<Inode> Walk::cached_name(const Inode& folder, std::string_view name) const {
  if (!share_.user().may(X_OK, folder)) return std::nullopt;
  const std::optional<Ino> ino = share_.cache().find_name(folder.ino, name);
  Inode found;
  if (!ino || (*ino != Ino::none && !share_.cache().find_inode(*ino, found))) return std::nullopt;
  return found;
}

bool Walk::goes_on(Ino folder, std::string_view name, const Inode& found) const {
  std::vector<Ino> lineage = {folder};
  for (Inode at; lineage.back() != Ino::root && lineage.size() < kMaxPath &&
                 share_.cache().find_inode(lineage.back(), at);) {
    lineage.push_back(at.parent);
  }
  return call_goes_on(paths_, {name, found, found_, open_guesses_.has_name(name), lineage,
                               is_again_ && open_guesses_.has_name_only_in(folder, name)});
}

// A fresh answer cannot be wrong, so a name that keeps changing starves nobody.
Result<Inode> Walk::fetch(Ino folder, std::string_view name) {
  std::future<Result<Verdict>> earlier;
  if (!open_guesses_.empty()) earlier = share_.submit(steps_of(open_guesses_.take()));
  Inode known;
  const bool is_removed = share_.cache().find_inode(folder, known) && known.links == 0;
  const bool sketches = may_sketch(folder, name);
  Result<Inode> found = share_.fresh_name(folder, name, names_after(paths_, name), sketches);
  if (sketches && found && is_volume_root(found->ino)) answer_ = Answer::none;
  if (earlier.valid()) {
    const Result<Verdict> verdict = earlier.get();
    AHEAD_TRY(verdict);
    if (renews(*verdict)) return fetch(folder, name);
    if (!open_guesses_.judge(*verdict)) return start_again();
  }
  const auto is_stale = [&] { return !found && found.error().code == ESTALE; };
  // If the name is to be made, the kernel walks again only once that has been refused.
  if (is_stale() && (is_removed || goes_on(folder, name, {}))) return Inode{};
  for (int tries = 0; is_stale() && tries < kTriesOfAReopenedFolder; tries++) {
    const Result<bool> has_left = has_left_path(folder);
    if (!has_left && has_left.error().code == ESTALE) break;
    AHEAD_TRY(has_left);
    if (*has_left) return Inode{};
    found = share_.fresh_name(folder, name);
  }
  return is_stale() ? start_again() : found;
}

// The servers do not say whether a folder is gone or has been closed from above. A new walk shows
// which, but the kernel makes only one, so we go back along the path ourselves. A folder that has
// left it was empty as it was removed, or left its name absent as it was moved.
Result<bool> Walk::has_left_path(Ino folder, size_t depth) {
  const std::optional<Place> way = open_guesses_.way_to(folder);
  if (!way || depth > kMaxPath / 2) return Error{ESTALE};
  const Result<Inode> now = share_.fresh_name(way->folder, way->name);
  if (now) return now->ino != folder;
  return now.error().code == ESTALE ? has_left_path(way->folder, depth + 1) : now.error();
}

Result<bool> Walk::has_folder_left_path(const Mutation& refused) {
  if (refused.verb != Verb::create && refused.verb != Verb::remove &&
      refused.verb != Verb::rename && refused.verb != Verb::link)
    return Error{ESTALE};
  const Result<bool> has_left = has_left_path(refused.folder);
  if (has_left && !*has_left && refused.verb == Verb::link) return has_left_path(refused.ino);
  const bool has_second = refused.verb == Verb::rename && refused.to_folder != refused.folder;
  return has_left && !*has_left && has_second ? has_left_path(refused.to_folder) : has_left;
}

Result<bool> Walk::may_move_folder() {
  if (!call_ || call_->changes_folder) return true;
  if (careful_ || paths_.empty() || paths_[0].goal != Goal::none) return false;
  // The next walk is the last, so no guess may be left that could fail it.
  AHEAD_TRY(settle());
  return careful_ = true;
}

bool Walk::met_source_again() const {
  if (!call_) return has_moved_;
  return !paths_.empty() && paths_[0].goal == Goal::rename_source && found_.ino == found_before_;
}

void Walk::follow(std::string target) {
  if (answer_ == Answer::none || !found_.is_symlink()) return;
  CallPath path{std::move(target), goal_behind_symlink(paths_, name_)};
  if (path.goal == Goal::none && is_searched_for_dots(paths_, name_)) path.text += "/.";
  // The same call may be made again and again.
  if (std::ranges::count(paths_, path) == 0) paths_.push_back(std::move(path));
}

Result<Inode> Walk::confirmed(Ino ino, Aspect aspect) {
  if (has_confirmed(ino)) return found_;
  AHEAD_TRY(guess_dot_dots());
  if (is_astray(ino)) return start_again();
  Inode inode;
  const bool cached = share_.cache().find_inode(ino, inode);
  const Guess guesses[] = {guess_about(inode, aspect), guess_about(inode, Aspect::content)};
  const size_t count = cached ? 1 + (opens_folder() && inode.is_folder()) : 0;
  const Result<size_t> held = settle_with({guesses, count});
  AHEAD_TRY(held);
  listed_ = *held == 2 ? ino : Ino::none;
  if (*held >= 1) return inode;
  return share_.inode(ino, true);
}

Status Walk::list(Ino folder) {
  if (const std::optional<Version> version = share_.cache().listed_version(folder)) {
    const Guess guess{.aspect = Aspect::content, .ino = folder, .value = *version};
    const Result<size_t> held = settle_with({&guess, 1});
    AHEAD_TRY(held);
    if (*held == 1) return {};
  }
  return share_.client().want({.kind = Want::Kind::listing, .fresh = true, .ino = folder});
}

Result<Inode> Walk::presumed(Ino ino) {
  if (answer_ == Answer::guessed && found_.ino == ino && !found_.is_folder()) return found_;
  return confirmed(ino);
}

Status Walk::settle() {
  AHEAD_TRY(settle_with({}));
  return {};
}

Result<size_t> Walk::settle_with(std::span<const Guess> more) {
  std::vector<Guess> guesses = open_guesses_.take();
  guesses.insert(guesses.end(), more.begin(), more.end());
  if (guesses.empty() || share_.client().is_leased(guesses)) return more.size();
  const Result<Verdict> verdict = share_.submit(steps_of(guesses)).get();
  AHEAD_TRY(verdict);
  if (!more.empty() && renews(*verdict)) return settle_with(more);
  if (!open_guesses_.judge(*verdict)) return start_again();
  if (passed(*verdict)) return more.size();
  if (verdict->conflicts.empty()) return size_t{0};
  return verdict->conflicts.front().step - (guesses.size() - more.size());
}

bool Walk::renews(const Verdict& verdict) {
  const bool is_renewed = renewals_ < kMostRenewals && open_guesses_.renew(verdict, share_);
  renewals_ = is_renewed ? renewals_ + 1 : 0;
  return is_renewed;
}

Status Walk::change(std::vector<Mutation> mutations, const DeliverChange& deliver) {
  AHEAD_TRY(guess_dot_dots());
  is_at_start_ = true;
  if (doomed_ || open_guesses_.is_unwalked() || open_guesses_.is_suspect(mutations[0].ino))
    return give_up_doomed();
  std::vector<Guess> guesses = open_guesses_.take();
  const std::optional<Guess> victim = guess_about_victim(mutations[0]);
  if (victim) guesses.push_back(*victim);
  const bool is_last_walk = careful_;
  const bool victim_was_full = answer_ == Answer::confirmed && last_found_.size > 0;
  answer_ = Answer::none;
  moved_victim_ = {};
  some_confirmed_ = careful_ = has_moved_ = met_last_victim_ = false;
  last_found_ = {};
  const auto submit = [&] {
    StepWriter steps = steps_of(guesses);
    for (Mutation& mutation : mutations) {
      mutation.time = share_.client().now();
      steps.add(mutation);
    }
    const Guards guards = share_.client().held_locks().guards_of(thread_);
    return deliver(
        [&](const Expires& expires) { return share_.submit(steps, guards, expires).get(); });
  };
  Result<Verdict> verdict = submit();
  // The kernel walks again only once, so that is saved for a victim that has been moved.
  if (victim && verdict && !verdict->conflicts.empty() &&
      verdict->conflicts.front().step == guesses.size() - 1) {
    const Result<Inode> now = share_.inode(Ino{victim->value}, true);
    if (now && now->links == 0) {
      guesses.pop_back();
      verdict = submit();
    } else if (victim_was_full) {
      open_guesses_ = {};
      return Error{ENOTEMPTY};  // as of its look-up
    } else {
      moved_victim_ = {folder_, name_};
    }
  }
  for (int tries = 0; verdict && first_error(*verdict) == ESTALE && tries < kTriesOfAReopenedFolder;
       tries++) {
    const Result<bool> has_left = has_folder_left_path(mutations[0]);
    if (!has_left && has_left.error().code == ESTALE) break;
    if (!has_left || *has_left) {
      open_guesses_ = {};
      return !has_left ? has_left.error() : is_last_walk ? Error{ENOENT} : start_again();
    }
    verdict = submit();
  }
  if (!verdict) return Error{EIO};
  open_guesses_ = {};
  if (passed(*verdict)) return {};
  const int error = first_error(*verdict);
  return error == 0 ? start_again() : Error{error};
}

// After an rmdir, or a rename onto a folder, the kernel marks as dead the folder that it last found
// under that name. It never lists that one again, so it must be the one that is removed.
std::optional<Guess> Walk::guess_about_victim(const Mutation& mutation) const {
  const bool replaces = mutation.verb == Verb::rename && !mutation.has(Mutation::kExchange);
  if (!last_found_.is_folder() || met_last_victim_ || (!replaces && mutation.verb != Verb::remove))
    return std::nullopt;
  const Guess guess{Aspect::name, replaces ? mutation.to_folder : mutation.folder,
                    replaces ? mutation.to_name : mutation.name, uint64_t(last_found_.ino)};
  return guess.ino == folder_ && guess.name == name_ ? std::optional(guess) : std::nullopt;
}

// They go with every batch, since one call cannot be told from the next that is just like it.
Status Walk::guess_dot_dots() {
  if (!call_ || !open_guesses_.empty()) return {};
  // The last walk must not fail for a guess that could have been put right, so it asks.
  const Result<std::vector<Guess>> guesses = dot_dot_.guess(*call_, paths_, careful_);
  AHEAD_TRY(guesses);
  for (const Guess& guess : *guesses) open_guesses_.add(guess);
  return {};
}

bool Walk::is_astray(Ino ino) const {
  if (!call_) return false;
  return open_guesses_.is_suspect(ino) ||
         (!open_guesses_.has_reached(ino) && dot_dot_.led_astray(ino, *call_, paths_));
}

Error Walk::start_again() {
  open_guesses_.take();
  dot_dot_.correct();
  careful_ = true;
  may_have_ended_ = has_moved_ = false;
  answer_ = Answer::none;
  return {ESTALE};
}

std::unique_ptr<Walk> Walks::take(pid_t thread) {
  const MutexLock lock(mutex_);
  auto kept = walks_.extract(thread);
  return kept ? std::move(kept.mapped())
              : std::make_unique<Walk>(share_, dentries_, self_access_, thread);
}

Ino Walks::reached_by(pid_t thread, const std::optional<SystemCall>& call) {
  const MutexLock lock(mutex_);
  const auto kept = walks_.find(thread);
  return kept != walks_.end() && kept->second->call() == call ? kept->second->reached() : Ino::none;
}

void Walks::keep(pid_t thread, std::unique_ptr<Walk> walk) {
  const MutexLock lock(mutex_);
  walks_[thread] = std::move(walk);
  if (walks_.size() < sweep_at_) return;
  std::erase_if(walks_,
                [](const auto& kept) { return kill(kept.first, 0) != 0 && errno == ESRCH; });
  sweep_at_ = 2 * walks_.size() + 32;
}

}  // namespace ahead::client::mount
