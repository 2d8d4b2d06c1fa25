// /proc as a job sees it, which is how ps, pgrep, top and psutil see the job.
//
// To the kernel, every process of a job is a child of the supervisor, has a new pid after each
// rollback, and has checkpoints that look just like it. Here each appears once, under the pid that
// it knows and with its true parent; one that has exited stays a zombie until it is waited for; and
// the supervisor's other children do not appear at all. Processes outside the job are left alone.
//
// The path walk asks locate_process() for the real folder, and notes a ProcName, which open()
// leaves in the descriptor. Listings are then filtered as they are read. A text with ids in it is
// generated at each read from its start, as the kernel does it, into a memfd that takes the real
// descriptor's place. The rest of the runtime treats that as any local file.
//
// Nothing seen here comes of a wrong guess. A listing waits for the reader's own guesses, and then
// leaves out a child whose parent forked it under a guess that is still open, since the reader
// cannot know of it yet. Who finds that a process has exited comes to depend on that exit.
#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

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
void note_proc_file(int fd, const Target& target);
// Before a read of a text at `offset`.
long generate_proc_text(int fd, uint64_t offset);
// As getdents64 from `offset`, which it moves on.
long list_proc_folder(int fd, std::span<char> buffer, uint64_t& offset);

}  // namespace ahead::run
