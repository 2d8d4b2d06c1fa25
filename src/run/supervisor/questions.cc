#include "run/supervisor/questions.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "run/supervisor/start/region.h"
#include "run/supervisor/undo/relays.h"

namespace ahead::run {
namespace {

int signal_group(const Note& note) {
  const JobLock lock;
  await_wakeups();
  return ::kill(-note.group, note.signal) < 0 ? errno : 0;
}

int set_group(const Note& note) {
  const JobLock lock;
  Process* child = job().processes.find(note.child);
  if (!child || !child->parent || child->parent->pid != note.asker) return ESRCH;
  if (!child->real_pid) return 0;
  const pid_t session = ::getsid(child->real_pid);
  if (session != ::getsid(child->parent->real_pid)) return EPERM;
  // We cannot reach into a session that the job has made, so there the child moves itself.
  if (session != ::getsid(0)) {
    if (!child->is_copy_of_parent) return EACCES;
    child->assigned_group = note.group;
    call_attention(*child);
    return 0;
  }
  if (const long moved = job().processes.move_to_group(*child, note.group); moved < 0)
    return static_cast<int>(-moved);
  for (Checkpoint* kept = child->checkpoint; kept; kept = kept->earlier) {
    if (kept->pid > 0) ::setpgid(kept->pid, ::getpgid(child->real_pid));
  }
  return 0;
}

// If this fails, the process that asked finds its socket closed, and says so.
pid_t start_launcher(const Fd& socket) {
  const char* const arguments[] = {"ahead-runtime", kLauncherOption, nullptr};
  const std::string program = "/proc/self/fd/" + std::to_string(kRuntimeFd);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  pid_t launcher = 0;
  if (::posix_spawn_file_actions_adddup2(&actions, socket.get(), STDIN_FILENO) == 0) {
    ::posix_spawn(&launcher, program.c_str(), &actions, nullptr, const_cast<char**>(arguments),
                  nullptr);
  }
  ::posix_spawn_file_actions_destroy(&actions);
  return launcher;
}

AskLock to_ask_lock(const Note& note) {
  const LockRange& lock = note.lock;
  return {note.question,
          {lock.ino,
           {.owner = lock.owner,
            .exclusive = lock.type == F_WRLCK,
            .offset = lock.offset,
            .length = lock.length}}};
}

// It names the owner only if that is one of the job's.
LockRange to_range(const std::optional<Lock>& lock, StreamId job_stream) {
  if (!lock) return {.type = F_UNLCK};
  return {.owner = lock->stream == job_stream ? lock->owner : 0,
          .type = static_cast<uint32_t>(lock->exclusive ? F_WRLCK : F_RDLCK),
          .offset = lock->offset,
          .length = lock->length};
}

Want to_want(const Note& note) {
  const Miss& miss = note.miss;
  const std::string_view path(miss.path, miss.path_length);
  const size_t slash = std::min(path.find('/'), path.size());
  static_assert(static_cast<int>(Miss::Kind::xattrs) == static_cast<int>(Want::Kind::xattrs));
  return {note.question,
          static_cast<Want::Kind>(miss.kind),
          miss.fresh,
          miss.ino,
          std::string(path.substr(0, slash)),
          miss.version,
          miss.root,
          miss.size,
          miss.offset,
          miss.length,
          std::string(path.substr(std::min(slash + 1, path.size())))};
}

void answer(const Note& note, int error, const LockRange& conflict = {},
            const PeekedBytes& bytes = {}) {
  const JobLock lock;
  if (Process* process = job().processes.find(note.asker))
    process->answers.give(note, error, conflict, bytes);
}

// Under Yama only an ancestor may read a process's memory.
void peek(const Note& note) {
  PeekedBytes bytes{};
  const iovec here{bytes.data(), bytes.size()};
  const iovec there{reinterpret_cast<void*>(note.address), bytes.size()};
  const int error = ::process_vm_readv(note.child, &here, 1, &there, 1, 0) < 0 ? errno : 0;
  answer(note, error, {}, bytes);
}

}  // namespace

void Questions::hear() {
  Note note;
  const std::span bytes(reinterpret_cast<char*>(&note), sizeof note);
  for (int fd; receive_with_descriptor(notes_.get(), bytes, fd, MSG_DONTWAIT) == sizeof note;) {
    const Fd passed(fd);
    if (note.kind == Note::Kind::start_launcher) {
      job().may_have_passed_on_environment = true;
      launchers_.insert(start_launcher(passed));
    } else if (note.kind == Note::Kind::relayed) {
      pass_on_relayed(note.asker, note.relayed);
    } else if (note.kind == Note::Kind::account) {
      inner_accounts_.answer(note.asker, static_cast<InnerAccount>(note.question), account_(),
                             passed);
    } else if (note.kind == Note::Kind::key) {
      on_key_(note.child, note.signal);
    } else if (note.kind == Note::Kind::miss) {
      open_[note.question] = note;
      send_(to_want(note));
    } else if (note.kind == Note::Kind::test_lock) {
      open_[note.question] = note;
      send_(to_ask_lock(note));
    } else if (note.kind == Note::Kind::signal_group) {
      answer(note, signal_group(note));
    } else if (note.kind == Note::Kind::peek) {
      peek(note);
    } else if (note.kind == Note::Kind::set_group) {
      answer(note, set_group(note));
    }
  }
}

void Questions::ask_new_daemon() {
  for (const auto& [id, note] : open_)
    note.kind == Note::Kind::miss ? send_(to_want(note)) : send_(to_ask_lock(note));
}

void Questions::pass_back(const Supplied& supplied) {
  if (const auto asked = open_.extract(supplied.id)) answer(asked.mapped(), supplied.error);
}

void Questions::pass_back(const LockReport& report, StreamId job_stream) {
  if (const auto asked = open_.extract(report.id))
    answer(asked.mapped(), report.error, to_range(report.conflict, job_stream));
}

}  // namespace ahead::run
