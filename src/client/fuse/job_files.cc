// The empty file that each `ahead run` keeps open: see kJobFilePrefix. The kernel waits for the
// answer to a close even as it kills a process, so nobody sees a job end before its last effect.
#include <charconv>

#include "client/fuse/operations.h"

namespace ahead::client::mount {
namespace {

constexpr uint64_t kNoHandle = 0;

// Those that serve every other file.
fuse_lowlevel_ops others;

// No inode has the number of a stream.
fuse_ino_t node_of(StreamId job) { return number_of({Ino{uint64_t(job)}, kByInodeAlias}); }

struct stat status_of_job_file(fuse_ino_t node) {
  return to_stat({.ino = ino_of(node), .mode = S_IFREG | 0444, .links = 1}, 0);
}

// Null unless the node is that of one of the caller's jobs.
JobDeadlines* deadlines_for(fuse_req_t request, fuse_ino_t node) {
  if (node == kByInodeNode || alias_of(node) != kByInodeAlias) return nullptr;
  const Result<MountState*> user = user_of(request, kNoHandle);
  JobDeadlines* const all = user ? &(*user)->share.client().job_deadlines() : nullptr;
  return all && all->has(StreamId{uint64_t(ino_of(node))}) ? all : nullptr;
}

void look_up(fuse_req_t request, fuse_ino_t folder, const char* name) {
  const std::string_view text = name;
  if (folder != kByInodeNode || !text.starts_with(kJobFilePrefix))
    return others.lookup(request, folder, name);
  uint64_t job = 0;
  std::from_chars(name + strlen(kJobFilePrefix), name + text.size(), job);
  const Result<MountState*> user = user_of(request, kNoHandle);
  if (!user || !(*user)->share.client().job_deadlines().has(StreamId{job}))
    return void(fuse_reply_err(request, ENOENT));
  const fuse_ino_t node = node_of(StreamId{job});
  const fuse_entry_param entry{.ino = node, .attr = status_of_job_file(node)};
  fuse_reply_entry(request, &entry);
}

void get_attributes(fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
  if (!deadlines_for(request, node)) return others.getattr(request, node, file);
  const struct stat status = status_of_job_file(node);
  fuse_reply_attr(request, &status, 0.0);
}

// `grep -r /proc` opens it too, by the link in /proc/PID/fd, and its close must not end the job.
void open_file(fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
  if (!deadlines_for(request, node)) return others.open(request, node, file);
  if ((file->flags & kKeepsLocks) != kKeepsLocks) return void(fuse_reply_err(request, EACCES));
  file->fh = kNoHandle;
  fuse_reply_open(request, file);
}

void flush(fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
  if (file->fh != kNoHandle) return others.flush(request, node, file);
  if (JobDeadlines* const deadlines = deadlines_for(request, node))
    deadlines->wait_out(StreamId{uint64_t(ino_of(node))});
  fuse_reply_err(request, 0);
}

}  // namespace

void add_job_file_operations(fuse_lowlevel_ops& operations) {
  static std::once_flag once;
  std::call_once(once, [&] { others = operations; });
  operations.lookup = look_up;
  operations.getattr = get_attributes;
  operations.open = open_file;
  operations.flush = flush;
}

}  // namespace ahead::client::mount
