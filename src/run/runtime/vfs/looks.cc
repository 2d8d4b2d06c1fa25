// A process's part in keeping its looks at local disk in order, which run/state/looks.h explains.
#include <bit>

#include "run/runtime/vfs/local.h"
#include "run/runtime/vfs/proc_view.h"
#include "run/runtime/vfs/streams.h"

namespace ahead::run {
namespace {

// A check takes a checkpoint, so `sed <local >local` would fork for every block. It is cheaper to
// wait once, after which the process needs no checks until it next guesses.
constexpr uint32_t kMostChecksForReads = 8;
constexpr const char* kLookAfterChange = "a look at local disk after a change";

// See has_just_changed().
Time comparable_from(const struct stat& status) {
  return to_time(status.st_ctim) + (status.st_ctim.tv_nsec == 0 ? 2 * kSecond : 10 * kMillisecond);
}

bool may_be_changed_by_others(Zone zone, bool is_private) {
  return !is_kernels(zone) && !is_private;
}

long open_check(bool is_by_descriptor) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process& me = actor();
    if (me.last_check <= job().journal.confirmed) me.checks_for_reads = 0;
    // One that only a batch boundary has made necessary takes no checkpoint.
    const bool counts =
        is_by_descriptor && me.last_check < std::max(me.last_undated(false), me.last_untold());
    if (counts && me.checks_for_reads >= kMostChecksForReads) return kMustWait;
    AHEAD_PASS(admit_effect(Risk::check));
    me.checks_for_reads += counts;
    me.last_check = append_local_change(me, Output::Action::check_local, {}, Risk::check).at;
    return 0;
  });
}

// The process's next looks are anchored in a batch that is not sent until this step is real, and
// the supervisor repeats them then. Unlike a check, that holds no later change back. kMustWait if
// it takes a check after all.
long try_to_order_looks_after(Position output) REQUIRES_JOB_LOCK {
  Process& me = actor();
  if (!order_batch_after_output(output)) return kMustWait;
  if (!me.may_guess()) return need_checkpoint();
  me.ordered_looks = {job().journal.append<Remark>(&me).at, output};
  me.depend_through(me.ordered_looks.at);
  job().journal.has_looks_after_output = true;
  return 0;
}

long order_looks_after(Position output) {
  if (actor().ordered_looks.covers(output)) return 0;
  if (has_open_check(output)) return kMustWait;
  return with_job_lock([&]() REQUIRES_JOB_LOCK { return try_to_order_looks_after(output); });
}

// The steps in a process's past that have no date, by how its looks are kept behind them.
struct UndatedPast {
  UndatedPast(const Process& me, bool counts_writes)
      : checked(me.last_undated(counts_writes)), behind_barrier(me.last_untold()) {
    // A check for each look would hold the next change back, whose turn keeps the next such step
    // unconfirmed, and so on. One barrier serves all the looks behind it, as it does after output.
    if (checked <= job().journal.last_boundary() &&
        job().looks.undated_through <= job().journal.confirmed)
      behind_barrier = std::max(behind_barrier, std::exchange(checked, 0));
  }

  Position checked, behind_barrier;
};

long wait_instead() { return wait_until_committed(kLookAfterChange) ?: kRestart; }

// A look that cannot be repeated would be rolled back whenever its batch needs a new date, as after
// any failover. But a call whose own path leads through the share guesses again as it starts over,
// so it waits only once.
bool had_better_wait(const Look& look, std::string_view path, const Target& target,
                     Position undated) {
  if (!(look.parts & Look::kUnrepeatable)) return false;
  if (undated) return true;  // it is sure to be repeated
  // Some folders, such as /tmp on a busy machine, have always just changed.
  return !(target.is_folder() && !path.empty()) && actor().anchor.at > job().journal.confirmed &&
         !std::exchange(thread().has_waited_to_look, true);
}

// A file that has only just been written, as an assembler's input has, can be compared once the
// clock has ticked. That is sooner than a round trip. kRestart if it has paused for that.
long await_tick_after_write(const Target& target) {
  const auto is_worth_it = [&] {
    const Time left = comparable_from(target.status) - read_clock(CLOCK_REALTIME);
    return left > 0 && left < job().round_trip / 2 && !is_committed();
  };
  if (!S_ISREG(target.status.st_mode) || target.has_held_changes || !is_worth_it() ||
      std::exchange(thread().has_awaited_tick, true))
    return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    return is_worth_it() ? need_progress_or_pause(kLookAfterChange) : kRestart;
  });
}

// For a look that is sure to be repeated. False if a sibling may spoil it all the same.
bool mark_for_siblings(const Look& look, const Target& target) {
  if (target.zone == Zone::system) return true;
  SiblingsMarks& marks = job().looks.marks;
  if (target.has_plain_name()) marks.note_look(hash_text(target.name, 0), look.anchor.at);
  if (!S_ISDIR(look.mode) || !(look.parts & Look::kContent)) return true;
  marks.note_look(look.id.key(), look.anchor.at);
  if (marks.changers_of(look.id) > 0) return false;
  // One may have come and gone since the kernel answered.
  struct stat now;
  return sys(SYS_newfstatat, target.base, target.path, &now, target.at_flags()) == 0 &&
         look.is_borne_out_by(Look::of(now, 0));
}

// Sets `target.logged_at`.
long log(Look look, std::string_view path, Target& target) {
  const bool is_by_descriptor = target.kernel_follows;
  for (;;) {
    Process& me = actor();
    auto [undated, output] = UndatedPast(me, !is_by_descriptor);
    if (had_better_wait(look, path, target, std::max(undated, output))) return wait_instead();
    const long ordered = !output ? 0 : undated ? kMustWait : order_looks_after(output);
    if (ordered < 0 && ordered != kMustWait) return ordered;
    if (ordered == kMustWait) undated = std::max(undated, output);
    look.follows_output = output && !undated;
    if (undated && !has_open_check(undated)) {
      const long opened = open_check(is_by_descriptor);
      if (opened < 0) return opened == kMustWait ? wait_instead() : opened;
    }
    look.is_checked = undated != 0;
    look.anchor = undated ? Anchor{&me, me.last_check} : me.anchor;
    if (look.anchor.at <= job().journal.confirmed) return 0;
    if ((undated || output) && !mark_for_siblings(look, target)) return wait_instead();
    AHEAD_PASS(add_to_log(look, path));
    target.logged_at = look.anchor.at;
    if (!undated && job().looks.redatings != target.redatings) return kRestart;
    if (!undated && !output) return 0;
    // It can be repeated as soon as its batch has been closed.
    if ((undated ? look.anchor.at : me.ordered_looks.at) > job().journal.last_boundary()) return 0;
  }
}

[[gnu::noinline]] long log_by_relative_path(const Look& look, Target& target) {
  Path absolute;
  const long found = absolute_local_path(target.base, target.given, absolute);
  if (found == kRestart) return found;
  return found < 0 ? log({.parts = Look::kUnrepeatable}, {}, target)
                   : log(look, absolute.text(), target);
}

long log_by_path(const Look& look, Target& target) {
  return target.given.starts_with('/') ? log(look, target.given, target)
                                       : log_by_relative_path(look, target);
}

[[gnu::noinline]] long log_folder_of(Target& target, FileId folder) {
  Path path;
  path.assign(target.given.substr(0, target.given.rfind('/') + 1));
  if (!path.append(".")) return kMustWait;
  const std::string_view given = std::exchange(target.given, path.text());
  const long logged = log_by_path({.id = folder, .mode = S_IFDIR}, target);
  target.given = given;
  target.logged_at = 0;
  return logged;
}

[[gnu::noinline]] long log_by_descriptor(Look look, Target& target) {
  Path path;
  const long found = path_of_open_file(target.fd, path);
  if (found == kRestart) return found;
  if (found == kNotPublicYet) return 0;
  if (found < 0) look.parts = Look::kUnrepeatable, path.cut_to(0);
  AHEAD_PASS(log(look, path.text(), target));
  descriptor(target.fd).logged_at = target.logged_at;
  return 0;
}

bool is_own_output(FileId id) {
  if (!job().sinks.might_have(id)) return false;
  const JobLock lock;
  const Sink* sink = job().sinks.find(id);
  return sink && sink->kind == Sink::Kind::stream;
}

// The time that a held write leaves would hide an outsider's write just before it. A new file has
// no name until then, so it can have had none.
uint8_t parts_of_held_file(const Target& target) {
  const JobLock lock;
  const Overlay::Node* node = job().overlay.find(local_ino(FileId::of(target.status)));
  if (node && node->saved.ino == Ino::none) return Look::kSize;
  const bool is_stamped = target.has_predicted_time || (node && node->has_new_time());
  return is_stamped ? Look::kUnrepeatable : Look::kContent;
}

// What can be compared of a file's bytes or a folder's names. `target.status` has held changes.
uint8_t parts_of_content(const Target& target) {
  const struct stat& status = target.status;
  const FileId id = FileId::of(status);
  // A held change moves the change time, and a folder's other time, once more when it is made.
  if (target.held || target.has_held_changes || might_have_held_changes(id))
    return S_ISREG(status.st_mode) ? parts_of_held_file(target) : 0;
  // The job's own output moves a log's size and times, unseen by the overlay.
  if (is_own_output(id)) return Look::kAccess;
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode) && !S_ISLNK(status.st_mode))
    return Look::kAccess;
  return has_just_changed(status) ? Look::kUnrepeatable
                                  : Look::kAccess | Look::kContent | Look::kChanged;
}

// Whether an entry that the log has for this file will be repeated whenever a new one would. That
// is usually the one from open().
bool is_covered(const Descriptor& file) {
  const Process& me = actor();
  const auto [undated, output] = UndatedPast(me, false);
  if (output && !undated && me.ordered_looks.covers(output) &&
      file.logged_at >= me.ordered_looks.at)
    return true;
  if (undated || output)
    return file.logged_at == me.last_check && has_open_check(std::max(undated, output));
  const Position anchor = me.anchor.at;
  return anchor <= job().journal.confirmed || file.logged_at == anchor ||
         file.logged_at > job().journal.last_boundary();
}

// Held writes are laid over the file until their batch is released, a moment after they have been
// made. An outsider may have written there since, and once that batch is confirmed no check is left
// to notice it.
long await_made_writes(FileId id) {
  const Journal& journal = job().journal;
  const Position effect = actor().antecedents.undated;
  if (effect <= journal.released || effect > journal.confirmed || !might_have_held_changes(id))
    return 0;
  return with_job_lock([&]() REQUIRES_JOB_LOCK {
    return effect > journal.released ? need_progress("held output", job().journal.progress) : 0;
  });
}

bool needs_entry(const Descriptor& file) {
  return file.kind == Descriptor::Kind::local &&
         may_be_changed_by_others(file.zone, is_private(file)) && begin_look() && !is_covered(file);
}

[[gnu::noinline]] long log_open_file(int fd) {
  Target target;
  AHEAD_PASS(find_descriptor(fd, target));
  AHEAD_PASS(add_held_changes(target));
  return log_by_descriptor(Look::of(target.status, parts_of_content(target)), target);
}

// The supervisor may read /proc/PID/cgroup again after that process has ended. One that has a guess
// of its own stays as a relay until that is confirmed.
long keep_folder_in_proc(pid_t real_pid) {
  const long kept = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Process& me = actor();
    if (real_pid != me.real_pid || &me != &process() || !me.could_be_relay()) return kMustWait;
    if (!me.may_guess()) return need_checkpoint();
    me.looked_in_own_proc = job().journal.append<Remark>(&me).at;
    me.depend_through(me.looked_in_own_proc);
    return 0;
  });
  return kept == kMustWait ? wait_instead() : kept;
}

[[gnu::noinline]] long log_setting(int fd) {
  Target target;
  AHEAD_PASS(find_descriptor(fd, target));
  Path link;
  AHEAD_PASS(path_of_open_file(fd, link) == kRestart ? kRestart : 0);
  if (std::string_view rest = link.text(); next_name(rest) == "proc") {
    if (const pid_t owner = to_pid(next_name(rest))) AHEAD_PASS(keep_folder_in_proc(owner));
  }
  set_path_by_descriptor(link, fd);
  return log_by_descriptor(Look::of_text(link.c_str()), target);
}

// The kernel answers before the look is logged, and a slow disk or a busy machine can put any time
// between the two. Nothing repeats the look for a step that has become real meanwhile. Once all
// that came before the call is real, other threads' later steps must not keep it going for ever.
long restart_if_overtaken(const Target& target) {
  if (!target.followed_any) return 0;
  Thread& me = thread();
  const bool is_overtaken = job().looks.redatings != target.redatings ||
                            (target.followed_undated && !actor().last_undated() &&
                             !std::exchange(me.outlasted_undated, true)) ||
                            (target.followed_output && !actor().last_untold() &&
                             !std::exchange(me.outlasted_output, true));
  return is_overtaken ? kRestart : 0;
}

long log_name(Target& target, long error) {
  if (error != 0) return log_by_path({.error = static_cast<uint8_t>(-error)}, target);
  const bool is_held = target.held || might_have_held_changes(FileId::of(target.status));
  // A new link may get the inode number of the one that it replaces.
  const uint8_t parts = S_ISLNK(target.status.st_mode) ? Look::kChanged : Look::kAccess;
  AHEAD_PASS(log_by_path(Look::of(target.status, is_held ? 0 : parts), target));
  target.logged_at = 0;  // this does not cover its content
  return 0;
}

long log_content(Target& target) {
  if (!target.is_folder()) AHEAD_PASS(add_held_changes(target));
  const Look look = Look::of(target.status, parts_of_content(target));
  if (look.parts & Look::kUnrepeatable) AHEAD_PASS(await_tick_after_write(target));
  return target.kernel_follows ? log_by_descriptor(look, target) : log_by_path(look, target);
}

}  // namespace

bool begin_look() {
  if (is_committed()) return false;
  job().looks.note_look(job().journal.published());
  return true;
}

bool has_open_check(Position undated) {
  return actor().last_check >= undated && actor().last_check > job().journal.last_boundary();
}

bool put_looks_behind_barrier() {
  const auto [undated, output] = UndatedPast(actor(), false);
  if (undated || !output) return false;
  if (actor().ordered_looks.covers(output)) return true;
  const JobLock lock;
  return actor().may_guess() && try_to_order_looks_after(output) == 0;
}

long add_to_log(const Look& look, std::string_view path) {
  Process& me = actor();
  if (me.looks && me.looks->try_to_add(look, path)) return 0;
  // The look belongs to its anchor's batch, so it must not close that.
  return retry_until_ready([&]() -> long {
    const JobLock lock;
    if (look.anchor.at <= job().journal.confirmed) return 0;
    if (job().looks.bytes() > std::min(kMaxLookBytes, job().settings.max_undo / 4))
      return need_progress("the cap on unconfirmed state");
    job().looks.make_room(me, path.size());
    me.looks->try_to_add(look, path);
    return 0;
  });
}

bool has_just_changed(const struct stat& status) {
  const Time safe_from = comparable_from(status);
  return job().looks.recent_time < safe_from && read_clock(CLOCK_REALTIME) < safe_from;
}

long note_look_at_name(Target& target, long error) {
  const bool is_own = target.present ? is_private(target) : is_private(target.zone);
  if (!may_be_changed_by_others(target.zone, is_own)) return 0;
  if (begin_look()) AHEAD_PASS(log_name(target, error));
  return restart_if_overtaken(target);
}

long note_look_at_folder_of(Target& target, FileId folder) {
  if (!may_be_changed_by_others(target.zone, is_private(target.zone)) || !begin_look()) return 0;
  return log_folder_of(target, folder);
}

long note_look_at_content(Target& target) {
  if (!may_be_changed_by_others(target.zone, is_private(target))) return 0;
  if (target.kernel_follows ? needs_entry(descriptor(target.fd)) : begin_look())
    AHEAD_PASS(log_content(target));
  return restart_if_overtaken(target);
}

DirectNameChange::~DirectNameChange() {
  if (folder_) job().looks.marks.changers_of(*folder_)--;
}

long DirectNameChange::begin(const Target& target) {
  if (is_private(target.zone) || !target.has_plain_name()) return 0;
  SiblingsMarks& marks = job().looks.marks;
  const FileId folder = id_of_folder_of(target);
  folder_ = folder;
  marks.changers_of(folder)++;
  const Position last =
      std::max(marks.last_look(folder.key()), marks.last_look(hash_text(target.name, 0)));
  return last > job().journal.confirmed
             ? wait_until_committed("another process's look at a local folder", last)
             : 0;
}

bool log_unrepeatable_look() {
  for (;;) {
    const uint32_t redatings = job().looks.redatings;
    if (!begin_look()) return true;
    Process& me = actor();
    if (me.last_undated() || me.last_untold() || me.antecedents.effect > job().journal.confirmed)
      return false;
    const Anchor anchor = me.anchor;
    if (anchor.at <= job().journal.confirmed || anchor.at == program().unrepeatable_look_at)
      return true;
    if (add_to_log({.anchor = anchor, .parts = Look::kUnrepeatable}, {}) < 0) return false;
    // Otherwise the supervisor may have missed it, and dropped the date or given a later one.
    if (job().looks.redatings == redatings) return program().unrepeatable_look_at = anchor.at, true;
  }
}

long order_live_look(Zone zone) {
  const bool must_wait = zone == Zone::awaited || (zone == Zone::live && !log_unrepeatable_look());
  return must_wait ? wait_until_committed("a look at an outsider in /proc or /sys") : 0;
}

long order_look_for_news() {
  return has_unseen_steps() && !log_unrepeatable_look() ? await_unseen_steps() : 0;
}

long note_look_through(int fd) {
  AHEAD_PASS(order_live_look(descriptor(fd).zone));
  if (descriptor(fd).zone == Zone::setting && begin_look() && !is_covered(descriptor(fd)))
    return log_setting(fd);
  if (needs_entry(descriptor(fd))) AHEAD_PASS(log_open_file(fd));
  return await_made_writes(descriptor(fd).id);
}

long note_listing(int fd) {
  const Descriptor& folder = descriptor(fd);
  AHEAD_PASS(order_live_look(folder.zone));
  if (!needs_entry(folder)) return 0;
  if (!has_held_changes(folder.id)) return log_open_file(fd);
  return wait_until_committed("listing a local folder with held names");
}

}  // namespace ahead::run
