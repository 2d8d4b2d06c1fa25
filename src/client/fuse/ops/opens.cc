// The calls that open or create a file.
#include <fcntl.h>

#include <thread>

#include "client/fuse/ops/claim_waits.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/lock_notes.h"
#include "client/fuse/state/other_users.h"
#include "client/fuse/state/shared_host.h"
#include "fs/snapshot.h"
#include "wire/protocol/by_inode.h"

namespace ahead::client::mount {
namespace {

constexpr int kOpenedToExecute = 040;  // the kernel's FMODE_EXEC

int access_for(int flags) {
  if (flags & kOpenedToExecute) return X_OK;
  const int mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY || (flags & O_TRUNC) ? W_OK : 0);
}

// A job opens a file by its number when the kernel needs a descriptor that it has had all along,
// and a descriptor keeps its rights. The owner could have them anyway, by chmod.
bool is_reopened_by_owner(Request& request, Ino ino, int flags) {
  if (!request.walk().came_by_number(ino) || flags & (kOpenedToExecute | O_TRUNC) ||
      in_snapshot(ino))
    return false;
  const Result<Inode> inode = request.mount.share.inode(ino);
  return inode && request.mount.share.user().owns(*inode);
}

// The kernel hides O_TRUNC from an OPEN, and sends a SETATTR next. That keeps the file's writers
// and pages waiting, which an OPEN does not, and it also confirms the path's open guesses.
bool is_truncation_next(Request& request, int flags) {
  const std::optional<SystemCall>& call = request.walk().call();
  if (!call || call->paths.empty() || (flags & O_ACCMODE) == O_RDONLY) return false;
  return call->paths[0].goal == Goal::truncate || call->paths[0].goal == Goal::create_or_truncate;
}

// For a CREATE that has met a colleague's new name, and which no SETATTR follows.
Status truncate_at_creation(Request& request, Ino ino) {
  // Somebody has it open by another name, so the kernel is to walk again and then send an OPEN.
  if (request.mount.kernel_files.find(ino)) return request.walk().start_again();
  return change_bytes(request, ino, {{.verb = Verb::resize, .ino = ino}});
}

// Checks the right to open. Only a CREATE's flags can have O_TRUNC.
Result<Inode> admit(Request& request, Ino ino, int flags) {
  const int wanted = is_reopened_by_owner(request, ino, flags) ? 0 : access_for(flags);
  const Result<Inode> presumed = presume_access(request, ino, wanted);
  AHEAD_TRY(presumed);
  AHEAD_TRY(request.mount.share.await_earlier_writes(ino));
  if (flags & O_TRUNC) {
    AHEAD_TRY(truncate_at_creation(request, ino));
  } else if (!is_truncation_next(request, flags)) {
    AHEAD_TRY(request.walk().settle());
  }
  // The user may have left a group while that waited. The servers have judged a truncation.
  if (!(flags & O_TRUNC) && !request.mount.share.user().may(wanted, *presumed))
    return Error{EACCES};
  return request.mount.share.inode(ino);
}

// See AdvisoryLock::leased. Brings `inode` up to date.
Status await_leasing_job(Request& request, Inode& inode) {
  const auto is_leased = [&] {
    return request.mount.advisory_locks.is_held(AdvisoryLock::leased, inode.ino);
  };
  if (!is_leased()) return {};
  for (; is_leased(); std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
    AHEAD_TRY(request.set_interruptible(Interruptible::if_killed));  // it may have truncated
    if (request.mount.self_access.has_ended()) return Error{EIO};
  }
  tell_size(request.mount, inode.ino);
  return assign(inode, request.mount.share.inode(inode.ino));
}

// Keeps `writing`, and meanwhile the file's writes wait out an outage as the opener's job does.
// That goes for other programs' too, since they share its pages and its stream.
std::shared_ptr<void> with_jobs_patience(Request& request, const Handle& handle,
                                         std::shared_ptr<void> writing) {
  auto patience = request.mount.share.client().wait_as_job_of(
      request.thread, [weak = std::weak_ptr(handle.inode)](StreamId stream) {
        const auto file = weak.lock();
        return file && file->has_stream(stream);
      });
  return {nullptr, [writing = std::move(writing), patience = std::move(patience)](void*) {}};
}

bool may_open_by_number(Request& request) {
  const std::optional<SystemCall>& call = request.walk().call();
  return !call || call->paths.empty() ||
         call->paths[0].text.find(kByInodeFolder) != std::string::npos;
}

// Most programs that open a file for reading and writing never map it, and jobs need not go through
// the mount for them. If the handle passes by the page cache and that starts empty, no store can
// come before a READ that fills it.
void expect_stores(MountState& mount, Handle& handle, fuse_file_info& file) {
  const Ino ino = handle.inode->ino();
  handle.grip = mount.page_keeper.grip(ino);
  if (mount.page_keeper.are_jobs_kept_to_pages(ino)) return;
  file.keep_cache = false;
  if (!handle.direct) mount.page_keeper.keep_jobs_to_pages(ino);
}

Result<HandleId> open_handle(Request& request, fuse_ino_t node, Inode inode, fuse_file_info& file) {
  Result<FileUse> use = use_file(request, inode.ino, (file.flags & O_ACCMODE) != O_RDONLY);
  AHEAD_TRY(use);
  if (use->has_waited) {
    tell_size(request.mount, inode.ino);
    AHEAD_TRY(assign(inode, request.mount.share.inode(inode.ino)));
  }
  auto locked = (file.flags & O_ACCMODE) == O_RDWR ? request.mount.advisory_locks.add(inode.ino)
                                                   : std::unique_ptr<AdvisoryLocks::Held>();
  AHEAD_TRY(locked);
  if (*locked) AHEAD_TRY(await_leasing_job(request, inode));
  if (file.flags & kOpenedToExecute) {
    if (auto made = request.mount.advisory_locks.add(inode.ino)) locked = std::move(made);
  }
  if (SharedHost* host = request.mount.host; host && !request.is_self_access())
    host->revoked_users().admit_opener(request.mount, inode.ino);
  Handles& handles = request.mount.handles;
  const auto handle = handles.open(inode.ino, node, file.flags & O_ACCMODE);
  request.mount.echoes.note_opened(request.thread);
  handle->advisory_lock = std::move(*locked);
  handle->use = std::move(use->held);
  handle->runs = file.flags & kOpenedToExecute;
  handle->may_be_kernels = file.flags == O_RDONLY;  // others have O_LARGEFILE at least, as a rule
  handle->opener = request.thread;
  note_writer(request.mount, *handle, request.thread);
  handle->keeps_locks = (file.flags & kKeepsLocks) == kKeepsLocks && may_open_by_number(request);
  if (handle->keeps_locks && handle->reads) handle->inode->is_read_by_jobs = true;
  if (handle->writes) {
    const bool is_made =
        (file.flags & O_TRUNC) || ((file.flags & O_CREAT) && inode.content_version == 0);
    handle->writing = request.mount.share.client().note_writer(
        inode.ino, is_made ? std::optional(inode.content_version) : std::nullopt);
    if (handle->keeps_locks)
      handle->writing = with_jobs_patience(request, *handle, handle->writing);
  }
  if (!request.is_self_access()) {
    note_open_beside_locks(request.mount, *handle);
    request.mount.share.client().held_locks().note_open(inode.ino, request.thread);
  }
  KernelFile& kernel = *handle->inode->kernel;
  kernel.note_open(inode);
  handle->inode->note_size_given(inode.size);
  file.fh = static_cast<uint64_t>(handle->id);
  // The page cache would keep an append where the kernel takes the end to be, though a colleague's
  // may be there, and fcntl can set O_APPEND at any time. Where a file that passes by the page
  // cache cannot be mapped, one that reads and writes does so only if it is opened to append.
  file.direct_io = handle->direct = handle->writes && (MountTraits::can_map_direct_files ||
                                                       !handle->reads || (file.flags & O_APPEND));
  // A stand-in's pages are not the file's, so none may be filled.
  if (alias_of(node)) {
    file.direct_io = handle->direct = true;
    file.keep_cache = true;
    return handle->id;
  }
  handle->drop = request.mount.kernel_files.check_pages(inode);
  file.keep_cache = !handle->drop && !request.is_self_access();
  file.noflush = request.is_self_access() && SelfAccess::can_skip_flush;
  if ((file.flags & O_ACCMODE) != O_WRONLY) {
    const Result<Inode> cached = request.mount.share.inode(inode.ino);
    const Inode latest = cached ? *cached : inode;
    kernel.begin_reading(newer_on_host(request.mount, latest).value_or(latest).size,
                         inode.content_version);
  }
  if (handle->reads && handle->writes) expect_stores(request.mount, *handle, file);
  return handle->id;
}

void note_place(Request& request, Ino file, Place place) {
  const auto open = request.mount.handles.open_inode(file);
  if (open && place.folder != Ino::none) open->note_place(std::move(place));
}

// The caller was interrupted, so the kernel will neither release the handle nor drop old pages.
void undo_open(MountState& mount, HandleId id, Ino ino) {
  mount.kernel_files.forget_pages(ino);
  mount.handles.close(id);
}

Status open_existing(Request& request, fuse_ino_t node, fuse_file_info* file) {
  if (request.is_self_access() && (file->flags & PageKeeper::kOpenFlag)) {
    file->keep_cache = true;
    file->noflush = SelfAccess::can_skip_flush;
    request.reply(fuse_reply_open, file);
    return {};
  }
  // A stand-in is meant for a rename, and has none of the file's pages.
  if (alias_of(node) && request.walk().met_source_again()) return request.walk().start_again();
  const Result<Inode> inode = request.is_self_access() ? request.mount.share.inode(ino_of(node))
                                                       : admit(request, ino_of(node), file->flags);
  AHEAD_TRY(inode);
  const bool needs_size = !request.is_self_access() && !is_truncation_next(request, file->flags) &&
                          ((file->flags & O_APPEND) ||
                           (inode->size > 0 && request.mount.kernel_files.may_lack_size(*inode)));
  const Result<HandleId> id = open_handle(request, node, *inode, *file);
  AHEAD_TRY(id);
  if ((file->flags & O_ACCMODE) != O_RDONLY)
    note_place(request, inode->ino, request.walk().place_of(inode->ino));
  if (needs_size) tell_size(request.mount, inode->ino);
  if (!request.reply(fuse_reply_open, file)) undo_open(request.mount, *id, inode->ino);
  return {};
}

// Another client may make the file between the kernel's look-up and its request to create.
Result<Inode> create_or_admit(Request& request, fuse_ino_t folder, const char* name, mode_t mode,
                              int flags) {
  for (;;) {
    Result<Inode> created = create_inode(request, folder, name, mode);
    if (created || created.error().code != EEXIST || (flags & O_EXCL)) return created;
    const Result<Inode> found = request.mount.share.fresh_name(ino_of(folder), name);
    AHEAD_TRY(found);
    // The kernel has the folder locked, and a job's verdict may be waiting for that.
    if (found->is_file() && request.mount.share.client().claims().is_in_way(found->ino, false))
      return Error{ESTALE};
    if (found->is_file()) return admit(request, found->ino, flags);
    if (found->ino != Ino::none) return Error{found->is_folder() ? EISDIR : ESTALE};
  }
}

Status create_file(Request& request, fuse_ino_t folder, const char* name, mode_t mode,
                   fuse_file_info* file) {
  if (strcmp(name, "/") == 0) name = "";  // O_TMPFILE: see read_request()
  const Result<Inode> inode = create_or_admit(request, folder, name, mode, file->flags);
  AHEAD_TRY(inode);
  const auto entry = entry_of(request, folder, name, *inode);
  AHEAD_TRY(entry);
  const Result<HandleId> id = open_handle(request, entry->ino, *inode, *file);
  AHEAD_TRY(id);
  if (const auto handle = request.mount.handles.find(file->fh)) {
    (*handle)->is_new = inode->content_version == 0;
    if (!*name) (*handle)->inode->kernel->awaits_name = true;
    (*handle)->inode->kernel->note_created(*id, entry->attr.st_size);
  }
  if (*name) note_place(request, inode->ino, {ino_of(folder), name});
  if (!request.reply(fuse_reply_create, &*entry, file)) undo_open(request.mount, *id, inode->ino);
  return {};
}

}  // namespace

void add_open_operations(fuse_lowlevel_ops& operations) {
  operations.open = serve<open_existing>;
  operations.create = serve<create_file>;
}

}  // namespace ahead::client::mount
