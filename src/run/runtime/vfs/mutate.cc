#include "run/runtime/vfs/mutate.h"

#include "fs/volume.h"
#include "run/runtime/kernel/exit_hold.h"
#include "run/runtime/kernel/originals.h"
#include "run/runtime/kernel/upcalls.h"
#include "run/runtime/vfs/claimed_bytes.h"
#include "run/runtime/vfs/effects.h"
#include "run/runtime/vfs/late_times.h"
#include "run/state/merge.h"
#include "run/state/probes.h"

namespace ahead::run {
namespace {

// Guesses whatever the rules ask. Our own results pass through them as if they were errnos.
class GuessingView final : public View {
 public:
  explicit GuessingView(bool insist) : insist_(insist) {}

  int get(Ino ino, Aspect relied_on, Inode& inode) override REQUIRES_JOB_LOCK {
    return -(is_contended(key_of(ino, relied_on)) ? kIsContended
                                                  : read_and_guess_locked(ino, relied_on, inode));
  }
  int find(Ino folder, std::string_view name, Ino& found) override REQUIRES_JOB_LOCK {
    return -(is_contended(key_of(folder, name))
                 ? kIsContended
                 : look_up_and_guess_locked(folder, name, name, found));
  }
  int parent_of(Ino folder, Ino& parent) override REQUIRES_JOB_LOCK {
    Inode inode;
    if (const long unread = read_unguessed_locked(folder, inode)) return -unread;
    if (can_guess_dot_dot(inode)) return find(folder, "..", parent);
    return get(folder, Aspect::attributes, inode) ?: (parent = inode.parent, 0);
  }

 private:
  bool is_contended(Key key) const { return insist_ ? job().contended.has(key) : must_ask(key); }

  bool insist_;
};

// A write relies on no fact, since open() has checked the right to make it.
class TrustingView final : public View {
 public:
  int get(Ino ino, Aspect, Inode& inode) override REQUIRES_JOB_LOCK {
    return -read_unguessed_locked(ino, inode);
  }
  int find(Ino, std::string_view, Ino&) override { return EINVAL; }
  int parent_of(Ino, Ino&) override { return EINVAL; }
};

long adopt_inodes(const Plan& plan) REQUIRES_JOB_LOCK {
  Inode saved[std::extent_v<decltype(plan.touches)>];
  for (int i = 0; i < plan.touch_count; i++) {
    const Touch& touch = plan.touches[i];
    if (touch.role == Touch::Role::created || job().overlay.find(touch.ino)) continue;
    AHEAD_PASS(read_unguessed_locked(touch.ino, saved[i]));
  }
  for (const Inode& inode : saved) {
    if (inode.ino != Ino::none) job().overlay.adopt(inode);
  }
  return 0;
}

// The server's reason for the rollback that brought us back here. By now this may be another call,
// or what came before it may be saved only after the obstacle has gone; so it asks again, and
// waits.
long take_refusal(const Mutation& mutation) REQUIRES_JOB_LOCK {
  auto& refusal = actor().refusal;
  if (refusal.error == 0 || refusal.key != refusal_key(mutation)) return 0;
  // The mount knows how to change a folder that has volumes below it: see WallChange.
  // A change of bytes was refused for a mapping on the mount, and its caller has looked for that.
  if (refusal.error == kWallIsChanging)
    return refusal = {}, mutation.changes_bytes() ? 0 : kUseMount;
  if (refusal.is_fresh) return -std::exchange(refusal, {}).error;
  if (actor().speculative()) return need_progress("a change that was refused");
  refusal = {};
  thread().cautious = true;
  actor().expire_checkpoint();
  return 0;
}

// After the servers have refused something for want of room, whatever takes room waits for its own
// verdict. take_refusal() is not enough: `cp -r` makes its folders anew after the rollback, with
// other numbers, so it never repeats the very change that was refused, and would fail for ever.
long wait_if_short_of_room() REQUIRES_JOB_LOCK {
  if (thread().cautious || !were_writes_refused_lately()) return 0;
  if (actor().speculative()) return need_progress("a change that was refused");
  thread().cautious = true;
  actor().expire_checkpoint();
  return 0;
}

bool may_take_room(const Mutation& mutation) {
  return mutation.changes_bytes() || mutation.verb == Verb::create || mutation.verb == Verb::link ||
         mutation.verb == Verb::set_xattrs;
}

// A write is a guess too, that the servers will have room for it, and so needs a checkpoint. But a
// simulator of 20 GB cannot fork at every batch of its trace, nor wait for each write. So a process
// for which `would_fork` is false goes without while the servers have plenty of room.
long guard_write(const Mutation& write, bool would_fork) REQUIRES_JOB_LOCK {
  AHEAD_PASS(take_refusal(write));
  Process& me = actor();
  AHEAD_PASS(wait_if_short_of_room());
  const bool knows_quota = job().has_changed_volume[static_cast<size_t>(volume_of(write))];
  const bool needs_checkpoint =
      would_fork || thread().cautious || !knows_quota || !share_has_room();
  if (me.may_guess()) return 0;
  if (!needs_checkpoint && !write.is_append()) AHEAD_PASS(require_exit_hold());
  const bool may_go_without =
      !needs_checkpoint && (write.is_append() || job().overlay.announce_write(write.ino));
  return may_go_without ? 0 : need_checkpoint();
}

// `cp` calls fstat on the file that it has just made, and the time that it sees is a guess until
// the creation reaches the servers. In one batch with the first megabytes that takes seconds on a
// narrow link, and a colleague's `ls` meanwhile rolls it back. So the creation goes ahead, by
// itself. That happens once in a round trip at most: behind other content it would gain nothing.
long send_shown_time_ahead(const Mutation& write) REQUIRES_JOB_LOCK {
  constexpr size_t kBulkBytes = 128 * kKiB;
  Journal& journal = job().journal;
  if (write.data.size() < kBulkBytes || journal.last_sent_ahead > journal.confirmed ||
      journal.batch_may_linger())
    return 0;
  const Overlay::Node* const node = job().overlay.find(write.ino);
  if (!node || node->now.size != 0 || node->time_shown_at <= node->last_change ||
      !journal.close_batch_that_holds(node->last_change))
    return 0;
  journal.last_sent_ahead = journal.last_boundary();
  return need_nothing();
}

// As a build tool does that writes a line of its log between one command and the next. It forks for
// each of those anyway. And without a checkpoint the write has no date, so the next command would
// need a check for its first look at local disk, and then a turn for its first change.
bool is_running_commands() REQUIRES_JOB_LOCK {
  Process& me = actor();
  for (const Process& child : me.children) {
    if (child.born_at > job().journal.confirmed) return true;
  }
  return !me.former_children.empty();
}

bool is_own_long_write() REQUIRES_JOB_LOCK {
  return job().long_write.real_pid == program().real_pid &&
         job().long_write.thread == thread().number;
}

// Whether a file can be given to a group depends on no inode of that group.
// Until a NamingCall ends, every batch counts on it.
void note_named(uint32_t group) {
  Settings& settings = job().settings;
  if (group == settings.user.gid) return;
  settings.groups_named_at = UINT64_MAX;
  const uint64_t entry = uint64_t{group} + 1;
  for (std::atomic<uint64_t>& slot : settings.named_groups) {
    if (uint64_t found = 0; slot.compare_exchange_strong(found, entry) || found == entry) return;
  }
  settings.more_named_groups |= bit_of_group(group);
}

// While such a call makes its last guesses, under the job's lock.
class NamingCall {
 public:
  explicit NamingCall(bool names_a_group) : names_a_group_(names_a_group) {
    if (names_a_group_) job().settings.groups_named_at = UINT64_MAX;
  }
  NamingCall(const NamingCall&) = delete;
  ~NamingCall() {
    if (names_a_group_) job().settings.groups_named_at = job().journal.tail();
  }

 private:
  const bool names_a_group_;
};

// The group for the files that the process makes. After `newgrp` it is not the client's.
std::optional<uint32_t> own_group() {
  const auto own = static_cast<uint32_t>(sys(SYS_setfsgid, -1));
  const std::optional<uint32_t> group = job().settings.groups.to_outside(own);
  if (group) note_named(*group);
  return group;
}

// Follows a creation. The folder's mode has been guessed for that, and the file is in the overlay.
void give_to_group(const Mutation& creation, uint32_t group) REQUIRES_JOB_LOCK {
  TrustingView view;
  Inode folder;
  if (view.get(creation.folder, Aspect::access, folder) != 0 || folder.mode & S_ISGID) return;
  const Mutation regrouping = regrouping_of(creation, folder, group);
  if (Plan planned; plan(view, job().settings.user, regrouping, planned) == 0)
    record_change(actor(), regrouping, planned).is_guess = true;
}

// Its maker may have been killed.
bool is_anothers_long_write() REQUIRES_JOB_LOCK {
  const pid_t writer = job().long_write.real_pid;
  return writer && !is_own_long_write() && job().processes.find_real(writer);
}

// What any change must wait for, guessed or not. A creation gets its inode number.
long prepare(Mutation& mutation) REQUIRES_JOB_LOCK {
  if (const long refusal = take_refusal(mutation)) {
    thread().is_worth_a_new_walk |= refusal == -ESTALE;
    return refusal;
  }
  if (may_take_room(mutation)) AHEAD_PASS(wait_if_short_of_room());
  if (mutation.changes_bytes())
    AHEAD_PASS(await_long_write(mutation.ino) ?: admit_change_of_pages(mutation.ino));
  if (mutation.verb != Verb::create) return 0;
  mutation.ino = job().inos.peek_for(volume_of(mutation.folder));
  if (mutation.ino == Ino::none) return need_progress("inode numbers");
  mutation.ino = in_volume(volume_of(mutation.folder), static_cast<uint64_t>(mutation.ino));
  return 0;
}

// Journals the change, with the guess that the servers will allow it.
long record(Mutation& mutation, const Plan& planned, Change*& change) REQUIRES_JOB_LOCK {
  AHEAD_PASS(admit_change(mutation, planned));
  if (!actor().may_guess()) return need_checkpoint();
  if (!job().looks.dates_batches && mutation.verb != Verb::create && mutation.verb != Verb::lock)
    AHEAD_PASS(require_exit_hold());
  AHEAD_PASS(adopt_inodes(planned));
  if (mutation.verb == Verb::create) job().inos.current.next++;
  mutation.time = share_time();
  change = &record_change(actor(), mutation, planned);
  change->is_guess = true;
  if (mutation.changes_bytes()) follow_change_of_pages(mutation);
  // It may be an inherited file, whose links or mode the kernel no longer remembers rightly.
  for (const Touch& touch : std::span(planned.touches, planned.touch_count)) {
    if (job().overlay.is_mapped(touch.ino)) job().has_output_on_share = true;
  }
  return 0;
}

// What a lock or a change of bytes does depends on no fact. So if the right to it keeps changing,
// that is left for the servers to judge.
long make_plan(const Mutation& mutation, bool insist, Plan& planned) REQUIRES_JOB_LOCK {
  GuessingView view(insist);
  const long result = -plan(view, job().settings.user, mutation, planned);
  if (result != kIsContended) return result;
  if (mutation.verb == Verb::lock) return 0;
  TrustingView trusting;
  return mutation.changes_bytes() ? -plan(trusting, job().settings.user, mutation, planned)
                                  : kIsContended;
}

}  // namespace

// Once a long write is in two batches, the server keeps its file for this job. If the job's next
// batch then had to wait for a file that is kept for another job, each could wait for the other.
// So until the write is finished, the job changes no other file's bytes either.
long await_long_write(Ino file) {
  const bool is_in_the_way =
      job().long_write.ino == file || job().long_write.began <= job().journal.last_boundary();
  return is_in_the_way && is_anothers_long_write() ? need_progress("another process's long write")
                                                   : 0;
}

long mutate(Mutation& mutation, bool insist, std::optional<Version> access_version) {
  if (!insist && holds_local_locks()) return kUseMount;
  // Writes that are still on their way through the mount would undo a time that is set here.
  if (!insist && mutation.has(Mutation::kSetMtime) && job().overlay.is_mapped(mutation.ino))
    return kUseMount;
  const std::optional<uint32_t> group = mutation.verb == Verb::create ? own_group() : std::nullopt;
  const bool sets_group = mutation.verb == Verb::set_attributes && mutation.has(Mutation::kSetGid);
  const std::optional<uint32_t> named = sets_group ? mutation.gid : group;
  if (sets_group) note_named(mutation.gid);
  const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    const NamingCall call(named && *named != job().settings.user.gid);
    Description* const owner = mutation.verb == Verb::lock ? find_lock_owner(mutation) : nullptr;
    if (owner && owner->frozen_after) return require_offset(*owner);
    if (owner && owner->has_given_up_locks()) return kLocksAreKernels;
    if (OwnLocks::Held* held =
            mutation.verb == Verb::lock ? job().locks.in_way_of(mutation) : nullptr)
      return held->stamp.observe(actor()) ? -EAGAIN : need_checkpoint();
    AHEAD_PASS(prepare(mutation));
    if (Inode inode; access_version) {
      AHEAD_PASS(read_unguessed_locked(mutation.ino, inode));
      if (inode.access_version != access_version) return kRestart;
    }
    Plan planned;
    AHEAD_PASS(make_plan(mutation, insist, planned));
    if (planned.touch_count == 0 && mutation.verb != Verb::lock) return 0;
    // The cache may have heard of its removal since its name was found.
    if (Inode source; mutation.verb == Verb::link && !insist) {
      AHEAD_PASS(read_unguessed_locked(mutation.ino, source));
      if (source.links == 0) return kUseMount;
    }
    const PublishedNames published = names_published_by(mutation, planned);
    Change* change;
    AHEAD_PASS(record(mutation, planned, change));
    if (owner) owner->last_use = change->at;
    if (group && job().settings.user.may_choose_group(*group)) give_to_group(mutation, *group);
    if (published.name) carry_published_times(mutation.folder, mutation.name);
    if (published.to_name) carry_published_times(mutation.to_folder, mutation.to_name);
    actor().depend_through(job().journal.tail());
    return 0;
  });
  // With no guess of its source, a link could bring back a file that has just been removed.
  if (result == kIsContended && mutation.verb == Verb::link && !insist) return kUseMount;
  return result == kIsContended && !access_version ? mutate_unguessed(mutation) : result;
}

long mutate_unguessed(Mutation& mutation) {
  const std::optional<uint32_t> group = mutation.verb == Verb::create ? own_group() : std::nullopt;
  const bool regroups = group && job().settings.user.may_choose_group(*group);
  Inode folder;
  if (regroups) AHEAD_PASS(read_and_guess(mutation.folder, Aspect::access, folder));
  AHEAD_PASS(wait_until_files_committed("a file that keeps changing"));
  thread().cautious = true;
  probe::change_unguessed();
  AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    Journal& journal = job().journal;
    AHEAD_PASS(prepare(mutation));
    // With no plan, nothing tells what it destroys, or which siblings' guesses it overtakes.
    actor().antecedents.learn(
        {.effect = std::max<Position>(journal.last_effect, journal.last_in_flight)});
    actor().antecedents.streamed.learn(output_known_to_all());
    Change* change;
    AHEAD_PASS(record(mutation, {}, change));
    if (regroups && !(folder.mode & S_ISGID))
      record_change(actor(), regrouping_of(mutation, folder, *group), {}).is_guess = true;
    actor().depend_through(journal.tail());
    job().has_output_on_share = true;
    // A sibling's later guess knows nothing of it, and must not fail its batch.
    journal.close_batch_that_holds(change->at);
    return 0;
  }));
  return await_verdict();
}

long LongWrite::claim(Ino file, bool is_first, bool is_last) {
  return with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
    if (is_anothers_long_write()) return need_progress("another process's long write");
    if (!began_) began_ = job().journal.tail() + 1;
    job().long_write = {
        program().real_pid, thread().number, file, began_,
        (is_first ? 0u : Mutation::kContinues) | (is_last ? 0u : Mutation::kUnfinished)};
    return 0;
  });
}

LongWrite::~LongWrite() {
  if (!began_) return;
  const JobLock lock;
  if (is_own_long_write()) job().long_write = {};
  // What comes next may have to wait for another client, and must not hold up the last piece.
  if (began_ <= job().journal.last_boundary())
    job().journal.close_batch_that_holds(job().journal.last_change);
  job().journal.progress.notify();
}

bool is_written_on_mount(const Descriptor& file) {
  if (job().overlay.is_mapped(file.ino)) return true;
  if (!job().overlay.is_paged(file.ino) || file.flags() & O_APPEND) return false;
  // The daemon waits for the rest of a write that began before the file was mapped, but not for
  // ever.
  const JobLock lock;
  return !is_own_long_write() || actor().refusal.error == kWallIsChanging;
}

long write_share(Descriptor& file, std::span<const char> bytes, std::optional<uint64_t> offset) {
  const bool appends = file.flags() & O_APPEND;
  Description* through = offset ? nullptr : file.shared;
  Mutation write{.verb = Verb::write, .flags = appends ? Mutation::kAppend : 0u, .ino = file.ino};
  const uint64_t start = appends ? 0 : offset.value_or(file.own.offset);
  AHEAD_PASS(await_verdict());
  std::optional<bool> would_fork;
  // A write without a checkpoint has no date, so a process that may load would wait at its close.
  bool needs_date = program().logs_loads;
  const auto attempt = [&]() REQUIRES_JOB_LOCK -> long {
    if (through) AHEAD_PASS(require_offset(*through));
    AHEAD_PASS(await_long_write(file.ino) ?: admit_change_of_pages(file.ino));
    const uint32_t piece = is_own_long_write() ? job().long_write.flags : 0;
    if (through && !appends && !through->moved.observe(actor())) return need_checkpoint();
    // Another process has changed its description since the call began.
    if (through &&
        (appends ? !(file.flags() & O_APPEND) : through->state.offset == Description::kAtEnd))
      return kRestart;
    TrustingView view;
    Plan planned;
    write.offset = through && !appends ? through->state.offset : start;
    write.data = {bytes.data(), bytes.size()};
    AHEAD_PASS(-plan(view, job().settings.user, write, planned));
    // Clearing a set-user-id bit predicts the next access_version, and a colleague's chmod could
    // give that number to other rights.
    if (planned.touches[0].changes_access) AHEAD_PASS(make_plan(write, true, planned));
    AHEAD_PASS(send_shown_time_ahead(write) ?: admit_change(write, planned));
    if (!would_fork && !actor().may_guess())
      return needs_date |= is_running_commands(), kIsForkCheap;
    AHEAD_PASS(guard_write(write, would_fork.value_or(true)));
    const bool is_guess = actor().may_guess();
    if (!appends && !job().looks.dates_batches) AHEAD_PASS(require_exit_hold());
    write.time = share_time();
    const auto finish = [&, whole = write]() REQUIRES_JOB_LOCK {
      follow_change_of_pages(whole);
      if (!is_guess && !appends) job().overlay.find(file.ino)->is_announced = true;
      return 0L;
    };
    if (!piece && merge_write(actor(), write, through)) return finish();
    const bool comparable = file.validated.in_overlay || !job().overlay.find(file.ino);
    AHEAD_PASS(adopt_inodes(planned));
    const Inode& inode = job().overlay.find(file.ino)->now;
    // An append lands at the servers' end, which may not be the one that has been read.
    const bool up_to_date =
        !appends && comparable && file.validated.version == inode.content_version;
    for (size_t done = 0; done < bytes.size(); done += write.data.size()) {
      write.offset = appends ? 0 : start + done;
      write.data = {bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData)};
      Mutation part = write;
      if (done == 0) part.flags |= piece & Mutation::kContinues;
      if (piece && (done + write.data.size() < bytes.size() || piece & Mutation::kUnfinished))
        part.flags |= Mutation::kUnfinished;
      Change& change = record_change(actor(), part, planned, through);
      change.is_guess = is_guess;
      if (is_guess) actor().depend_through(change.at);
      if (piece) job().last_piece = {file.ino, change.at};
      planned.touches[0].changes_access = false;  // the first part has cleared the bits
    }
    if (up_to_date && !thread().waits_at_end) file.validated = {inode.content_version, true};
    return finish();
  };
  long result = with_job_lock(attempt);
  if (result == kIsForkCheap) {
    would_fork = needs_date ? checkpoint_beats_waiting() : checkpoint_is_cheap();
    result = with_job_lock(attempt);
  }
  AHEAD_PASS(result);
  AHEAD_PASS(await_verdict());
  if (!offset && !through) set_own_offset(file, start + bytes.size());
  return bytes.size();
}

long record_open_write(ClaimedFile& file, ByteRun pages) {
  static char unsealed[kMaxRecordData];  // nobody reads these bytes
  const uint64_t end = std::min(pages.end, file.size);
  const auto part_from = [&](uint64_t offset) {
    return Mutation{.verb = Verb::write,
                    .time = share_time(),
                    .ino = file.ino,
                    .offset = offset,
                    .data = {unsealed, std::min(end - offset, kMaxRecordData)}};
  };
  const Mutation write = part_from(pages.start);
  auto& refusal = actor().refusal;
  if (refusal.error != 0 && refusal.key == refusal_key(write)) return refusal = {}, kUseMount;
  if (were_writes_refused_lately() || holds_local_locks()) return kUseMount;
  AHEAD_PASS(await_long_write(file.ino));
  TrustingView view;
  Plan planned;
  // Unlike a write, a store leaves a set-user-id bit alone.
  if (plan(view, job().settings.user, write, planned) != 0 || planned.touches[0].changes_access)
    return kUseMount;
  // No lease will do, since the guess must hold as the write is made.
  thread().leases.are_allowed = false;
  Inode inode;
  AHEAD_PASS(read_and_guess_locked(file.ino, Aspect::content, inode));
  if (file.version != inode.content_version) return need_nothing();
  const Position boundary = job().journal.last_boundary();
  AHEAD_PASS(admit_change(write, planned));
  if (job().journal.last_boundary() != boundary) return need_nothing();
  if (!actor().may_guess()) return need_checkpoint();
  if (!job().looks.dates_batches) AHEAD_PASS(require_exit_hold());
  AHEAD_PASS(adopt_inodes(planned));
  Change* first = nullptr;
  for (uint64_t offset = pages.start; offset < end; offset += kMaxRecordData) {
    Change& change = record_change(actor(), part_from(offset), planned);
    change.is_guess = true;
    first = first ?: &change;
  }
  file.add_open_write(*first, pages, job().overlay.find(file.ino)->now);
  return 0;
}

long require_known_quota(Ino file) {
  const VolumeId volume = volume_of(file);
  // The share's free space is that of its first volume.
  if (volume == VolumeId{} || job().has_changed_volume[static_cast<size_t>(volume)]) return 0;
  if (job().quota_probe > job().journal.confirmed) return need_progress("the quota of a volume");
  Mutation probe{
      .verb = Verb::write, .flags = Mutation::kAppend, .time = share_time(), .ino = file};
  TrustingView view;
  Plan planned;
  if (actor().refusal.error || job().claimed.find(file)) return kMustWait;
  AHEAD_PASS(-plan(view, job().settings.user, probe, planned));
  AHEAD_PASS(admit_change(probe, planned));
  if (!actor().may_guess()) return need_checkpoint();
  AHEAD_PASS(adopt_inodes(planned));
  Change& change = record_change(actor(), probe, planned);
  change.is_guess = true;
  job().quota_probe = change.at;
  return need_progress("the quota of a volume");
}

long append_unguarded(Ino file, std::span<const char> bytes, const Change*& last) {
  Mutation write{.verb = Verb::write,
                 .flags = Mutation::kAppend,
                 .time = share_time(),
                 .ino = file,
                 .data = {bytes.data(), bytes.size()}};
  TrustingView view;
  Plan planned;
  AHEAD_PASS(-plan(view, job().settings.user, write, planned));
  if (planned.touches[0].changes_access) return kMustWait;  // that would need a guess
  if (job().claimed.find(file)) return kMustWait;
  AHEAD_PASS(admit_change(write, planned));
  AHEAD_PASS(adopt_inodes(planned));
  for (size_t done = 0; done < bytes.size(); done += write.data.size()) {
    write.data = {bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData)};
    last = &record_change(actor(), write, planned);
  }
  return 0;
}

}  // namespace ahead::run
