#include "run/runtime/vfs/local_view.h"

#include <dirent.h>
#include "run/runtime/vfs/copied_output.h"
#include "run/runtime/vfs/late_times.h"

namespace ahead::run {
namespace {

Inode to_inode(Ino ino, const struct stat& status) {
  return {.ino = ino,
          .mode = status.st_mode,
          .uid = status.st_uid,
          .gid = status.st_gid,
          .links = static_cast<uint32_t>(status.st_nlink),
          .size = S_ISDIR(status.st_mode) ? 0 : static_cast<uint64_t>(status.st_size),
          .atime = to_time(status.st_atim),
          .mtime = to_time(status.st_mtim),
          .ctime = to_time(status.st_ctim)};
}

Position last_change_of(Ino ino) REQUIRES_JOB_LOCK {
  const Overlay::Node* node = job().overlay.find(ino);
  return node ? node->last_change : 0;
}

// Whether a held removal hides each of these names, as getdents64 gave them.
bool are_all_hidden(Ino folder, std::span<const char> entries) REQUIRES_JOB_LOCK {
  for (size_t at = 0; at < entries.size();) {
    const auto& entry = reinterpret_cast<const dirent64&>(entries[at]);
    at += entry.d_reclen;
    const std::string_view name = entry.d_name;
    if (name != "." && name != ".." && !job().overlay.find(folder, name)) return false;
  }
  return true;
}

}  // namespace

long observe(Overlay::Node& node) {
  const Key key = key_of(node.now.ino, Aspect::attributes);
  return node.stamp.observe(actor(), key) ? 0 : need_checkpoint();
}

long observe(Overlay::Name& name) {
  return name.stamp.observe(actor(), key_of(name.folder, name.text())) ? 0 : need_checkpoint();
}

long await_release_if_made(Position change) {
  Journal& journal = job().journal;
  return change > journal.released && change <= journal.confirmed
             ? need_progress("held output", journal.progress)
             : 0;
}

long observe_names(Overlay::Node& folder) {
  if (!folder.is_busy) return observe(folder);
  for (Overlay::Name& name : folder.names) AHEAD_PASS(observe(name));
  return 0;
}

long LocalView::add(FileId id, File*& file) {
  const Ino ino = job().local.inos.assign(id);
  if (ino == Ino::none || job().settings.is_on_share(id)) return kMustWait;
  for (File& known : std::span(files_, file_count_)) {
    if (known.ino == ino) return file = &known, 0;
  }
  AHEAD_CHECK(file_count_ < std::size(files_));
  file = &files_[file_count_++];
  file->id = id, file->ino = ino;
  return 0;
}

long LocalView::ask_kernel(File& file) {
  if (file.fd < 0) return 0;
  file.asked_at = job().overlay.retired().now();
  file.direct_writes = job().local.direct_writes_to(file.id);
  if (sys(SYS_fstat, file.fd, &file.status) < 0) return kMustWait;
  file.has_status = true;
  return FileId::of(file.status) == file.id ? 0 : kRestart;
}

long LocalView::add_descriptor(int fd, FileId id, Zone zone, bool is_writable, File*& file) {
  AHEAD_PASS(add(id, file));
  file->zone = zone;
  file->fd = fd, file->is_writable = is_writable;
  return job().overlay.might_have(file->ino) ? 0 : ask_kernel(*file);
}

long LocalView::add_new(int fd, const struct stat& status, File*& file) {
  AHEAD_PASS(add(FileId::of(status), file));
  file->fd = fd, file->is_new = true;
  file->status = status, file->has_status = true, file->asked_at = UINT64_MAX;
  return 0;
}

long LocalView::add_target(const Target& target, File*& file) {
  AHEAD_PASS(add(FileId::of(target.status), file));
  file->zone = target.zone;
  if (target.held || file->fd >= 0) return 0;
  const int flags = O_PATH | O_CLOEXEC | (target.kernel_follows ? 0 : O_NOFOLLOW);
  file->opened.reset(sys(SYS_openat, target.base, target.path, flags));
  if (file->opened.get() < 0) return kMustWait;
  file->fd = static_cast<int>(file->opened.get());
  return ask_kernel(*file);
}

long LocalView::add_folder_of(const Target& target, File*& folder) {
  if (!target.has_plain_name()) return kMustWait;
  Path path;
  folder_path_of(target, path);
  OwnedFd opened(sys(SYS_openat, target.base, path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const uint64_t asked_at = job().overlay.retired().now();
  struct stat status;
  if (opened.get() < 0 || sys(SYS_fstat, opened.get(), &status) < 0) return kMustWait;
  AHEAD_PASS(add(FileId::of(status), folder));
  if (folder->fd < 0) {
    folder->opened.reset(opened.keep());
    folder->fd = static_cast<int>(folder->opened.get());
    folder->status = status, folder->has_status = true, folder->asked_at = asked_at;
  }
  names_[name_count_++] = {&target, folder};
  return 0;
}

long LocalView::find_out_if_empty(const Target& target, File& folder) {
  constexpr int kFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;
  const OwnedFd list(target.held ? open_held(folder.id, kFlags)
                                 : sys(SYS_openat, folder.fd, ".", kFlags));
  if (list.get() < 0) return list.get() == kRestart ? kRestart : kMustWait;
  const std::span<char> buffer = scratch<char>(32 * kKiB);
  std::optional<Position> version;
  bool is_empty = true;
  for (long got = 1; got > 0 && is_empty;) {
    got = sys(SYS_getdents64, list.get(), buffer.data(), buffer.size());
    if (got < 0) return kMustWait;
    AHEAD_PASS(with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
      if (job().overlay.retired().has_changed(folder.ino, target.asked_at)) return kRestart;
      const Position now = last_change_of(folder.ino);
      if (version.value_or(now) != now) return kRestart;
      if (Overlay::Node* node = job().overlay.find(folder.ino); node && !version) {
        AHEAD_PASS(observe_names(*node));
        for (const Overlay::Name& name : node->names) is_empty &= name.leads_to == Ino::none;
      }
      version = now;
      is_empty = is_empty && are_all_hidden(folder.ino, buffer.first(got));
      return 0;
    }));
  }
  if (is_empty) folder.empty_as_of = version, folder.listed_at = target.asked_at;
  return 0;
}

long LocalView::validate() {
  const Overlay& overlay = job().overlay;
  if (name_count_ > 0 && is_kernel_changing_names())
    return need_progress("another change of local names");
  for (const auto& [target, folder] : std::span(names_, name_count_)) {
    // The path may now lead elsewhere, or a folder into itself.
    if (target->folders_changed != job().local.folders_changed) return kRestart;
    const Ino seen = target->present ? local_ino(FileId::of(target->status)) : Ino::none;
    if (Overlay::Name* name = overlay.find(folder->ino, target->name)) {
      if (name->leads_to != seen) return kRestart;
      AHEAD_PASS(observe(*name));
    } else if (target->held || overlay.retired().has_changed(folder->ino, target->asked_at)) {
      return kRestart;
    }
  }
  for (const File& file : std::span(files_, file_count_)) {
    if (file.empty_as_of && (*file.empty_as_of != last_change_of(file.ino) ||
                             overlay.retired().has_changed(file.ino, file.listed_at)))
      return kRestart;
    if (const Overlay::Node* node = overlay.find(file.ino)) {
      if (node->outdated) return need_progress("a file that is written in two ways");
    } else if (file.fd < 0) {
      return kRestart;
    } else if (!file.has_status || overlay.retired().has_changed(file.ino, file.asked_at)) {
      return kAskKernel;
    }
  }
  return 0;
}

LocalView::File& LocalView::file_of(Ino ino) {
  File* const found = std::ranges::find(files_, files_ + file_count_, ino, &File::ino);
  AHEAD_CHECK(found != files_ + file_count_);
  return *found;
}

int LocalView::get(Ino ino, Aspect relied_on, Inode& inode) {
  const File& file = file_of(ino);
  Overlay::Node* node = job().overlay.find(ino);
  inode = node ? node->now : to_inode(ino, file.status);
  if (relied_on == Aspect::content) inode.size = !file.empty_as_of;
  // Writers of a file do not learn of each other, and nor do those who add names to one folder.
  const bool is_held = node && name_count_ > 0 && node->now.is_folder() &&
                       node->now.access_version != node->saved.access_version;
  return is_held ? static_cast<int>(-observe(*node)) : 0;
}

int LocalView::find(Ino folder, std::string_view name, Ino& found) {
  const Name* const known = std::ranges::find_if(names_, names_ + name_count_, [&](Name one) {
    return one.folder->ino == folder && one.target->name == name;
  });
  AHEAD_CHECK(known != names_ + name_count_);
  found = known->target->present ? local_ino(FileId::of(known->target->status)) : Ino::none;
  return 0;
}

// The caller has made sure that no folder moves into itself, and validate() that this still holds.
int LocalView::parent_of(Ino, Ino& parent) { return parent = Ino::root, 0; }

long LocalView::give_sink(File& file) {
  Sink*& sink = file.sink;
  sink = job().sinks.find(file.id);
  if (sink && sink->kind != Sink::Kind::file)
    return need_progress("a file that is written in two ways");
  if (!sink) {
    AHEAD_CHECK(file.fd >= 0 && file.has_status);
    sink = job().sinks.open_file(file.fd, file.status, file.is_writable);
  }
  const bool is_ready = sink && (!file.is_writable || job().sinks.add_writer(*sink, file.fd));
  return is_ready ? 0 : need_progress("too many local files with held changes");
}

// Whether nobody looks for the change, and it destroys nothing that the output may be a copy of.
bool LocalView::may_pass_backlog(const Mutation& mutation) const {
  const auto is_unseen = [](const File& file) { return file.zone == Zone::declared; };
  const bool is_declared =
      name_count_ > 0 && names_[name_count_ - 1].target->zone == Zone::declared;
  return (is_declared || std::ranges::any_of(std::span(files_, file_count_), is_unseen)) &&
         !may_destroy_original(mutation, plan_, actor().antecedents.streamed.last);
}

bool LocalView::is_nameless(const Mutation& mutation) {
  if (mutation.verb == Verb::create) return false;
  const Overlay::Node* node = job().overlay.find(mutation.ino);
  return (node ? node->now.links : file_of(mutation.ino).status.st_nlink) == 0;
}

long LocalView::prepare(const Mutation* mutation, const Identity& user, Risk risk) {
  if (const long error = mutation ? -plan(*this, user, *mutation, plan_) : 0) {
    // Rights also hang on access lists and capabilities, and outside the job's own folders an
    // error would be a guess that nothing checks.
    const bool is_about_names = error == -ENOTEMPTY || error == -EISDIR || error == -ENOTDIR;
    const bool is_ours = error == kAgain || error == kRestart;
    return is_ours || (is_about_names && risk == Risk::none) ? error : kMustWait;
  }
  if (mutation && plan_.touch_count == 0) return kMustWait;
  if (mutation) follow_relayed_copy(*mutation, plan_);
  if (mutation) AHEAD_PASS(require_streams_drained());
  if (mutation && risk == Risk::none) AHEAD_PASS(await_kernels_stamps());
  if (mutation && risk == Risk::none && mutation->sets_mtime_to_now() && !is_nameless(*mutation))
    AHEAD_PASS(guess_no_restamp());
  const bool cannot_fail =
      risk == Risk::none || (risk == Risk::testable && actor().may_join_group());
  if (mutation && cannot_fail && !may_pass_backlog(*mutation)) AHEAD_PASS(check_streams());
  AHEAD_PASS(admit_effect(risk));
  for (File& file : std::span(files_, file_count_)) AHEAD_PASS(give_sink(file));
  return 0;
}

// Whether a sure change concerns only the job's $TMPDIR, where an outsider would wait for it.
bool LocalView::is_guarded(const File& subject) const {
  if (!is_private(Zone::temporary) || !job().settings.has_redo_log) return false;
  if (name_count_ == 0) return subject.zone == Zone::temporary;
  return std::ranges::all_of(std::span(names_, name_count_),
                             [](Name one) { return one.target->zone == Zone::temporary; });
}

// Whether outsiders who have seen a later change to the share cannot find this change of a private
// file missing, or the user has said that they will not look.
bool LocalView::may_be_overtaken(const File& subject) const {
  if (name_count_ > 0) {
    return std::ranges::all_of(std::span(names_, name_count_),
                               [](Name one) { return one.target->zone == Zone::declared; });
  }
  const Overlay::Node* node = job().overlay.find(subject.ino);
  return subject.zone == Zone::declared || (node ? node->now.links : subject.status.st_nlink) == 0;
}

LocalChange& LocalView::record(Output::Action action, const Mutation& mutation, File* subject,
                               Risk risk) {
  for (const Touch& touch : std::span(plan_.touches, plan_.touch_count)) {
    if (job().overlay.find(touch.ino)) continue;
    File& file = file_of(touch.ino);
    file.sink->status = file.status;
    if (file.is_new) continue;
    Overlay::Node& node = job().overlay.adopt(to_inode(file.ino, file.status));
    node.is_busy = file.id == job().settings.temp_folder_id && is_private(Zone::temporary);
    // A direct writer counts its write and then looks for the node, so one of us sees the other.
    std::atomic_thread_fence(std::memory_order_seq_cst);
    node.outdated =
        node.now.is_file() && (job().local.direct_writers_of(file.id) > 0 ||
                               file.direct_writes != job().local.direct_writes_to(file.id));
  }
  const Position last_seen_step = actor().antecedents.change;
  LocalChange& change = append_local_change(actor(), action, mutation, risk);
  // No outsider can find such a step missing, so leased reads need not come after it.
  const bool is_nameless = name_count_ == 0 && subject->zone == Zone::own && is_private(Zone::own);
  const bool is_unseen = risk == Risk::none && (is_nameless || is_guarded(*subject)) &&
                         !job().local.exposures.is_exposed(subject->id, 0);
  if (is_unseen) actor().antecedents.change = last_seen_step;
  change.is_unseen = is_unseen;
  change.plan = plan_;
  // A test runner empties the file that captures output after each test. That is a copy of nothing.
  const bool empties_scratch = is_nameless && is_unseen && action == Output::Action::change_local &&
                               mutation.verb == Verb::resize && mutation.offset == 0;
  // One that replaces a file may wait for output which later changes to the share do not, as to a
  // declared folder. The redo log could then not make it, so those changes must wait for it.
  if (risk == Risk::none && action == Output::Action::change_local && is_guarded(*subject) &&
      effect_before(actor(), mutation, plan_) == actor().antecedents.effect) {
    change.is_overtaken = true;
    change.follows = actor().antecedents.effect;
    actor().antecedents.overtaken = change.at;
  } else if (risk == Risk::none && action != Output::Action::open_local && !empties_scratch) {
    actor().note_sure_output(change, may_be_overtaken(*subject));
  }
  for (File& file : std::span(files_, file_count_)) file.sink->last_use = change.at;
  change.sink = subject->sink;
  if (risk != Risk::none && change.stamps_file()) actor().antecedents.stamp = change.at;
  if (name_count_ > 0) change.folder = names_[0].folder->sink;
  if (name_count_ > 1) change.to_folder = names_[1].folder->sink;
  return change;
}

}  // namespace ahead::run
