// /proc as a job sees it, which is how ps, pgrep, top and psutil see the job.
//
// To the kernel, every process of a job is a child of the supervisor, has a new pid after each
// rollback, and has checkpoints that look just like it. Here each appears once, under the pid that
// it knows and with its true parent; one that has exited stays a zombie until it is waited for; and
// the supervisor's other children do not appear at all. Processes outside the job are left alone.
//
// The path walk asks locate_process() for the real folder, and notes a ProcName, which open()
// leaves in the descriptor. Listings are then filtered as they are read. A text with ids in it is
// generated at each read from its start, as the kernel does it: see proc_texts.h.
//
// Nothing seen here comes of a wrong guess. A listing waits for the reader's own guesses, and then
// leaves out a child whose parent forked it under a guess that is still open, since the reader
// cannot know of it yet. Who finds that a process has exited comes to depend on that exit, and who
// looks into its folder, on all that it has done: see other_processes.h.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// What the kernel has wrong about a process of the job, or no longer has at all.
struct Standing {
  pid_t real_pid = 0;  // 0 for a zombie
  pid_t parent = 0;
  pid_t group = 0;
  int status = 0;
  char name[sizeof Process::name] = {};
  bool is_outside = false;
  Dispositions signals;
};

// -ESRCH if it has been waited for, or is no process of the job.
long find_standing(pid_t pid, Standing& standing);
// The kernel's folder for that of a process or a thread, without a final slash.
void real_folder_of(const ProcName& name, pid_t real_pid, Path& path);
// 0 unless it is a number that could be one.
pid_t to_pid(std::string_view text);
inline bool may_never_have_been(const Process& process) {
  return process.horizon_at_birth > job().journal.confirmed;
}

// A checkpoint, a zygote, a relay, or a process that is on its way out: any child of the supervisor
// that is not running the program of one of the job's processes. Another job's go by their names.
// Another job's relay is left out of listings, but one who asks for it by its pid, as from a
// server's pid file, must find that the process lives.
bool is_hidden_process(pid_t real_pid, bool is_asked_for = false);

// Gives the path that the kernel knows for "/proc/PID" followed by `rest`, and what that names.
// `is_own` is set if it is the caller's folder. -ENOENT if the job is not to see such a process.
long locate_process(pid_t pid, std::string_view rest, Path& real, ProcName& name, bool& is_own);
// What `rest` names in the folder of the caller's process, or of its thread.
ProcName name_in_own_folder(std::string_view rest, bool of_thread);
// The path of a folder as the job knows it, with a final slash.
void path_of(const ProcName& folder, Path& path);

// Of something on local disk that exists. Its kind is none unless it is in /proc and holds ids.
ProcName proc_name_of(const Target& target);
// After open() has made `fd` of `target`.
long note_proc_file(int fd, const Target& target);
// A rollback may have replaced the real process since a file of its was opened. This opens the
// present one's in its place.
long follow_real_process(int fd, pid_t real_pid);
// As getdents64 from `offset`, which it moves on.
long list_proc_folder(int fd, std::span<char> buffer, uint64_t& offset);

}  // namespace ahead::run
