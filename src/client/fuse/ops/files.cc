#include <fcntl.h>
#include <signal.h>

#include <future>
#include <thread>
#include "base/log.h"
#include "client/fuse/ops/claim_waits.h"
#include "client/fuse/ops/operations.h"
#include "client/fuse/state/other_users.h"
#include "client/fuse/state/shared_host.h"
#include "fs/blocks.h"

namespace ahead::client::mount {
namespace {

Status read_bytes(Request& request, fuse_ino_t number, size_t size, off_t offset,
                  fuse_file_info* file) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  // It would give the bytes that its own write was to replace. A mapping would get SIGBUS, so a
  // read through the page cache is refused at its GETATTR instead.
  if (file->lock_owner != 0 && (*handle)->inode->has_lost_writes_of((*handle)->id))
    return Error{EIO};
  if (request.mount.share.client().held_locks().has_lost_lock_on(ino_of(number), request.thread))
    return Error{EIO};
  // Only before a read from the page cache does the kernel ask for the file's attributes.
  if (file->lock_owner != 0) AHEAD_TRY((*handle)->inode->keep_fresh());
  KernelFile& kernel = *(*handle)->inode->kernel;
  const auto busy = kernel.note_busy_page();
  const Node node = node_at(number);
  // A read that passes by the page cache names its caller's locks.
  if (file->lock_owner == 0) {
    for (MountState* user : request.mount.all_users())
      user->page_keeper.keep_jobs_to_pages(node.ino);
  }
  std::optional<StalePages::Fill> fill;
  if (file->lock_owner == 0 && node.alias == 0)
    fill.emplace(kernel.stale_pages, ByteRange{uint64_t(offset), offset + size}, request.thread);
  const uint64_t last_write = kernel.seen_pages.last_write;
  AHEAD_TRY(catch_up_with_other_users(request.mount, node.ino));
  Inode before;
  const bool may_be_stored_to = fill && may_anybody_have_stores(request.mount, node.ino);
  if (may_be_stored_to && !request.mount.share.cache().find_inode(node.ino, before)) before = {};
  const auto buffer = std::make_unique_for_overwrite<char[]>(size);
  Result<size_t> length = (*handle)->inode->read(offset, {buffer.get(), size});
  // A job waits out any outage, and a page that is refused would give its program SIGBUS.
  while (!length && length.error().code == EIO && (*handle)->keeps_locks && file->lock_owner == 0 &&
         request.mount.share.client().is_cut_off(node.ino) &&
         !request.mount.self_access.has_ended()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    length = (*handle)->inode->read(offset, {buffer.get(), size});
  }
  AHEAD_TRY(length);
  if (SharedHost* host = request.mount.host; host && fill)
    AHEAD_TRY(host->revoked_users().admit_fill(request.mount, *(*handle)->inode));
  if (may_be_stored_to) {
    kernel.seen_pages.note_filled(offset, size, {buffer.get(), *length}, before.content_version,
                                  last_write);
  }
  if (file->lock_owner == 0) {
    kernel.note_fill(request.thread,
                     *length < size ? std::optional(offset + *length) : std::nullopt,
                     fill.has_value());
  }
  for (MountState* user : request.mount.all_users()) {
    if (const auto open = user->handles.open_inode(node.ino); open && open->is_read_by_jobs)
      user->share.client().note_read_for_jobs();
  }
  request.reply(fuse_reply_buf, buffer.get(), *length);
  return {};
}

Status save(Handle& handle, const std::function<void()>& drain = {}) {
  std::unique_lock lock(handle.mutex);
  const uint64_t writes = handle.write_count;
  lock.unlock();
  drain ? drain() : handle.inode->drain();
  lock.lock();
  std::erase_if(handle.unsaved_writers,
                [&](const auto& writer) { return writer.second <= writes; });
  return handle.report_loss();
}

// A process waits for its mappings' pages as it ends, and the kernel says neither who waits nor
// that it has been killed. If the file's only opener has been, it is let go in an outage, as at a
// close.
void drain_pages(Request& request, Handle& handle, size_t size) {
  Client& client = request.mount.share.client();
  OpenInode& file = *handle.inode;
  const auto is_killed = [&] {
    const std::lock_guard lock(handle.mutex);
    return pending_signals(handle.writer) & uint64_t{1} << (SIGKILL - 1);
  };
  std::shared_ptr<void> jobs_waiting;
  for (const uint64_t batches = file.send_now();
       !file.drain(batches, std::chrono::milliseconds(100));) {
    if (jobs_waiting || !client.is_cut_off(file.ino()) || !is_killed() ||
        !request.mount.handles.is_only_handle(handle) || !file.abandon(handle.id, batches))
      continue;
    jobs_waiting = client.keep_jobs_from(file.ino());
    request.reply(fuse_reply_write, size);
  }
}

// Every program of `make > log` closes the log as it ends, and few have written to it. So a close
// waits only for the writes of its own process. If that cannot be told, it waits for all.
bool may_have_unsaved_writes(Handle& handle, pid_t closer) {
  const std::lock_guard lock(handle.mutex);
  if (!handle.inode->has_unsaved()) return handle.unsaved_writers.clear(), false;
  const auto exists = [](const std::string& path) { return ::access(path.c_str(), F_OK) == 0; };
  return std::ranges::any_of(handle.unsaved_writers, [&](const auto& unsaved) {
    const pid_t writer = unsaved.first;
    return writer == closer || closer == 0 || !exists(concat("/proc/", writer)) ||
           exists(concat("/proc/", closer, "/task/", writer));
  });
}

// The file's own locks need no guard, as they are in the stream of its writes.
Guards guards_of_write(Request& request, Handle& handle, bool from_mapping) {
  const HeldLocks& locks = request.mount.share.client().held_locks();
  const std::lock_guard lock(handle.mutex);
  const pid_t writer = from_mapping ? handle.writer : request.thread;
  if (writer != handle.writer || handle.guards_generation != locks.generation()) {
    if (writer != handle.writer) note_writer(request.mount, handle, writer);
    handle.guards_generation = locks.generation();
    handle.guards = locks.guards_of(writer, handle.inode->ino());
    const auto is_dying = [writer] {
      return !start_of_living(writer) || pending_signals(writer) & uint64_t{1} << (SIGKILL - 1);
    };
    for (const StreamId job :
         locks.guards_of_jobs_in(handle.lineage, handle.lineage_generation, is_dying)) {
      if (std::ranges::count(handle.guards, job) == 0) handle.guards.push_back(job);
    }
  }
  return handle.guards;
}

// Of the writer that guards_of_write() has noted. It may have ended by the time of an unlock.
Lineage lineage_of_writer(Handle& handle) {
  const std::lock_guard lock(handle.mutex);
  if (handle.lineage.empty()) handle.lineage = process_and_ancestors(handle.writer);
  return handle.lineage;
}

bool is_on_own_node(const Handle& handle) { return alias_of(handle.node) == 0; }

// See SeenPages::wants_copy. A page whose bytes cannot be read merely loses its hash.
void copy_edge_pages(MountState& mount, Handle& handle, uint64_t offset, size_t size) {
  SeenPages& seen = handle.inode->kernel->seen_pages;
  for (const uint64_t edge : {offset, offset + size}) {
    const uint64_t start = edge / kPage * kPage;
    Inode saved;
    if (edge == start || !seen.wants_copy(start) ||
        !mount.share.cache().find_inode(handle.inode->ino(), saved))
      continue;
    char page[kPage];
    if (const Result<size_t> length = mount.share.client().read(saved, start, page))
      seen.offer_copy(start, {page, *length});
  }
}

Status write_part(Request& request, Handle& handle, const char* bytes, size_t size, off_t offset,
                  fuse_file_info* file, StalePages::Guard* guard, SpoolReceipt& receipt) {
  if (file->flags & O_DSYNC) handle.writes_synchronously = true;
  const bool has_asked_to_wait = [&] {
    const std::lock_guard lock(handle.mutex);
    return handle.waiting_writers.contains(request.thread);
  }();
  Status taken = handle.report_loss();
  if (SharedHost* host = request.mount.host; taken && host && file->writepage)
    taken = host->revoked_users().admit_pages(request.mount, handle.inode->ino());
  SyncBarriers& barriers = request.mount.all_users().front()->sync_barriers;
  uint64_t barrier_node = 0;
  if (taken) {
    const bool will_be_awaited = file->writepage || (file->flags & O_DSYNC) || has_asked_to_wait;
    const auto barrier = will_be_awaited ? nullptr : barriers.barrier_for_a_write();
    if (barrier) barrier_node = barrier->node;
    if (!file->writepage) handle.last_writer = request.thread;
    const auto call = file->writepage ? std::nullopt : Caller(request.thread).write_call();
    const bool opened_to_append = (file->flags & O_APPEND) && !file->writepage;
    // It is RWF_NOAPPEND, which Linux itself refuses so before 6.9. To take it at its word would
    // put an ordinary append over a colleague's bytes, were we ever wrong about the kernel's size.
    if (!call && opened_to_append && is_on_own_node(handle) &&
        handle.inode->kernel->is_surely_before_end(offset))
      return Error{EOPNOTSUPP};
    const bool may_be_at_end = !call && handle.inode->kernel->may_be_end(offset);
    // Beyond the end it can be, since such a write is refused rather than overwrite anything.
    const bool leaves_gap = !call && opened_to_append && !may_be_at_end && is_on_own_node(handle) &&
                            handle.inode->kernel->is_surely_beyond_end(handle.id, offset);
    const bool may_be_append =
        leaves_gap || (may_be_at_end && !file->writepage && !opened_to_append);
    if (!handle.direct && !file->writepage) copy_edge_pages(request.mount, handle, offset, size);
    const Guards guards = guards_of_write(request, handle, file->writepage);
    const bool is_under_lock = !guards.empty() || handle.inode->has_locks();
    taken = handle.inode->write(
        request,
        {.offset = static_cast<uint64_t>(offset),
         .append = call && call->appends ? *call->appends : opened_to_append && !leaves_gap,
         .may_be_append = may_be_append,
         .paged = !handle.direct || file->writepage,
         .data = {bytes, size},
         .thread = file->writepage ? 0 : request.thread,
         .lineage = is_under_lock ? lineage_of_writer(handle) : Lineage{},
         .barrier = barrier,
         .handle = handle.id,
         .receipt = will_be_awaited || barriers.must_writes_wait() ? nullptr : &receipt},
        call, guards);
    if (taken && guard) guard->note_taken();
  }
  // After EINTR the thread may be in its next call already. Only one that is killed gets that in
  // the middle of a call, and it then closes the file.
  if (!taken && taken.error().code != EINTR && !file->writepage)
    handle.inode->end_call(request.thread);
  if (const std::lock_guard lock(handle.mutex); taken)
    handle.unsaved_writers[request.thread] = ++handle.write_count;
  // The kernel's pages hold these bytes already, and a refusal leaves the version as it is.
  request.mount.kernel_files.forget_pages(handle.inode->ino());
  // A mapping can outlast its descriptor, so no close need follow the writing of its pages. And
  // the kernel sends no FSYNC after a synchronous write that has passed by the page cache.
  if (taken && file->writepage) {
    taken = save(handle, [&] { drain_pages(request, handle, size); });
  } else if (taken && ((handle.direct && (file->flags & O_DSYNC)) || barriers.must_writes_wait() ||
                       receipt.has_failed || has_asked_to_wait)) {
    taken = save(handle);
  }
  if (taken && barrier_node && !barriers.await(barrier_node)) taken = handle.report_loss();
  if (const std::lock_guard lock(handle.mutex); !taken && file->writepage)
    request.mount.share.client().note_lost_writes(handle.writer, taken.error().code);
  return taken;
}

// sync_file_range sends no request, and hears only of an error that the kernel was given. But the
// kernel also gives that to whoever next closes the file, and then does not tell us of that close,
// which ends their locks. So nobody else may have the file open, and we take that second copy away.
void fail_page_if_harmless(Request& request, const Handle& handle, int error) {
  MountState& mount = request.mount;
  if (mount.is_revoked() || handle.keeps_locks || handle.last_closer != 0 ||
      handle.inode->has_locks() || !mount.handles.is_only_handle(handle) ||
      !request.reply(fuse_reply_err, error))
    return;
  const auto own = mount.self_access.open_later(handle.inode->ino(), PageKeeper::kOpenFlag, false);
  if (const Result<int>& file = own.get()) {
    // There is no page to wait for.
    std::ignore = mount.self_access.run(
        [&] { return sync_file_range(*file, kMaxFileSize, 1, SYNC_FILE_RANGE_WAIT_BEFORE) == 0; });
  }
  mount.self_access.close_later(own);
}

Status write_bytes(Request& request, fuse_ino_t node, const char* bytes, size_t size, off_t offset,
                   fuse_file_info* file) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  MountState& mount = request.mount;
  OpenInode& inode = *(*handle)->inode;
  const auto busy = file->writepage ? inode.kernel->note_busy_page() : nullptr;
  if (file->writepage) {
    mount.page_keeper.note_page_write(inode.ino(), offset, size);
    for (MountState* user : mount.all_users()) {
      if (user->share.client().held_locks().parts_of_jobs.has_any_on(inode.ino()))
        inode.kernel->seen_pages.is_locked_in_part = true;
    }
  }
  std::optional<StalePages::Guard> guard;
  if (!file->writepage && alias_of(node) == 0)
    guard.emplace(inode.kernel->stale_pages, offset, std::string_view(bytes, size));
  SpoolReceipt receipt;
  const uint64_t losses = inode.losses();
  Status taken =
      write_part(request, **handle, bytes, size, offset, file, guard ? &*guard : nullptr, receipt);
  MountState& first = *mount.all_users().front();
  // It is for msync, fsync, close and syncfs to report.
  if (!taken && file->writepage) {
    if (!mount.is_revoked() && (inode.losses() != losses || !inode.was_superseded((*handle)->id)))
      untold_losses(mount).note_stores(inode.ino(), inode.place(), taken.error().code,
                                       mount.share.cache());
    tell_others_of_lost_pages(mount, inode.ino(), taken.error().code);
    inode.note_lost_pages((*handle)->id, losses, taken.error().code);
    if (const auto barrier = first.sync_barriers.barrier_for_a_write())
      barrier->error = taken.error().code;
    fail_page_if_harmless(request, **handle, taken.error().code);
    taken = {};
  }
  auto found = taken && guard ? guard->look(first.session, node) : StalePages::Guard::Finding{};
  if (found.is_unsure && !(*handle)->direct && !found.last_page_is_free)
    found = guard->look_again(first.session, node).value_or(found);
  // Before Linux 6.6, a write that passes by the page cache leaves the old bytes there.
  found.may_be_stale |= taken && guard && (*handle)->direct && !MountTraits::can_map_direct_files &&
                        inode.kernel->may_pages_lack(UINT64_MAX);
  const bool can_drop = (*handle)->direct || found.last_page_is_free;
  // This fails only once the mount has gone.
  const auto drop = [&] {
    std::ignore = mount.self_access.drop_pages(inode.ino(), SelfAccess::kAtOnce);
  };
  if (found.may_be_stale && can_drop) drop();
  if (!found.may_be_stale || can_drop) guard.reset();
  // A drop goes in order, so it can get as far as the last page before the write is answered.
  std::future<void> dropping;
  if (guard && found.doubts_earlier_page) {
    dropping = std::async(std::launch::async | std::launch::deferred, drop);
    while (dropping.wait_for(std::chrono::milliseconds(1)) == std::future_status::timeout &&
           guard->sees_earlier_stale_page(first.session, node))
      continue;
  }
  if (taken && !receipt.note_answer()) taken = save(**handle);
  // Only now has the page gone that a follower of the file has read, with its padding of zeros.
  if (taken && !file->writepage) {
    inode.kernel->await_turn_to_answer(
        offset + size, (*handle)->direct,
        [&] { return may_anybody_have_stores(mount, inode.ino()); }, first.session);
  }
  if (taken && !file->writepage && is_on_own_node(**handle) && (file->flags & O_APPEND) &&
      request.set_interruptible(Interruptible::no))
    inode.kernel->note_append((*handle)->id, offset + size);
  taken ? request.reply(fuse_reply_write, size) : request.reply(fuse_reply_err, taken.error().code);
  if (guard) dropping.valid() ? dropping.get() : drop();
  guard.reset();
  // So that the append can be made again.
  if (!taken && taken.error().code == ESTALE && !(*handle)->direct) tell_size(mount, inode.ino());
  inode.end_unseen_calls([&] {
    if (request.mount.self_access.ask_between_writes(inode.ino())) return;
    // The mount point has been moved or covered, so time must tell.
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    inode.end_call();
  });
  return {};
}

void write_or_save_pages(fuse_req_t request, fuse_ino_t node, const char* bytes, size_t size,
                         off_t offset, fuse_file_info* file) {
  if (const auto user = user_of(request, file->fh); user && file->writepage)
    file->fh = handle_to_save_pages(**user, file->fh);
  serve<write_bytes>(request, node, bytes, size, offset, file);
}

// Comes with each close. A process that is killed waits here too, so whoever has seen it end finds
// its writes saved and its locks free, unless the servers cannot be reached.
Status flush(Request& request, fuse_ino_t, fuse_file_info* file) {
  const auto found = request.mount.handles.find(file->fh);
  AHEAD_TRY(found);
  Handle& handle = **found;
  handle.is_new = handle.may_be_kernels = false;
  handle.last_closer = request.thread;
  // The kernel names an owner by an address, which the next process may get as soon as this ends.
  const LockOwner owner{file->lock_owner};
  const auto releasing = handle.keeps_locks ? nullptr : handle.inode->announce_release(owner);
  if (handle.writes) request.note_unsaved(handle.id);
  AHEAD_TRY(request.set_interruptible(Interruptible::when_cut_off));
  Status saved;
  if (handle.writes) {
    handle.inode->end_call(request.thread);
    saved = may_have_unsaved_writes(handle, request.thread) ? save(handle) : handle.report_loss();
  }
  request.note_unsaved(std::nullopt);
  if (!saved) request.mount.share.client().note_lost_writes(request.thread, saved.error().code);
  if (!saved && (saved.error().code == EDQUOT || saved.error().code == ENOSPC))
    untold_losses(request.mount).note_writes(handle.inode->ino(), saved.error().code);
  const Status unlocked = releasing ? release_locks(request.mount, handle, owner) : Status();
  const Status warned = warn_of_last_close(request, handle);
  return !saved ? saved : !unlocked ? unlocked : warned;
}

Status synchronise(Request& request, fuse_ino_t, int, fuse_file_info* file) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  // The kernel sends this at the end of a synchronous write, whose bytes have been taken. After
  // EINTR, its caller would write them again.
  if (!(*handle)->writes_synchronously) {
    AHEAD_TRY(request.set_interruptible(Interruptible::yes));
    if (!(*handle)->keeps_locks) request.note_file_lock();  // a job waits out any outage
  }
  (*handle)->inode->end_call(request.thread);
  // A job does this as it locks the file, and must then find what others on this machine have
  // written.
  if ((*handle)->inode->locked_while_mapped) drain_for_mapping(request.mount, **handle);
  const Status own = save(**handle);
  // A job opens a handle just for this call, which stands for a descriptor of any age.
  const bool stands_in = (*handle)->keeps_locks && !((*handle)->reads && (*handle)->writes);
  OpenInode& inode = *(*handle)->inode;
  UntoldLosses& untold = untold_losses(request.mount);
  Status saved = own;
  if (saved)
    saved = inode.report_loss_since(stands_in ? 0 : (*handle)->all_earlier_losses, (*handle)->id);
  if (saved && !stands_in) saved = untold.find(inode.ino());
  if (!saved) {
    AHEAD_TRY(request.set_interruptible(Interruptible::no));
    if (request.interrupted()) return saved;
    if (!own) inode.note_told_of_loss((*handle)->id);
    if (!stands_in) untold.forget(inode.ino());
    return saved;
  }
  return {};
}

// Comes after the last close, and nobody waits for it.
Status release(Request& request, fuse_ino_t, fuse_file_info* file) {
  const auto handle = request.mount.handles.find(file->fh);
  AHEAD_TRY(handle);
  (*handle)->grip.reset();  // which keeps the mount busy
  auto releasing = (*handle)->inode->announce_release((*handle)->id);
  request.reply(fuse_reply_err, 0);
  // Nobody is left to tell of an error.
  if (releasing) std::ignore = release_locks(request.mount, **handle, std::nullopt);
  releasing.reset();
  if ((*handle)->writes) {
    if (const pid_t writer = (*handle)->last_writer; writer >= 0)
      (*handle)->inode->end_call(writer);
    (*handle)->inode->drain();
  }
  request.mount.handles.close((*handle)->id);
  return {};
}

}  // namespace

void note_writer(MountState& mount, Handle& handle, pid_t thread) {
  Client& client = mount.share.client();
  handle.writer = thread;
  handle.lineage_generation = client.held_locks().generation();
  const bool may_be_jobs_mapping = handle.reads && handle.writes && client.has_jobs();
  handle.lineage = may_be_jobs_mapping ? process_and_ancestors(thread) : Lineage{};
}

Status change_bytes(Request& request, Ino ino, std::vector<Mutation> mutations) {
  const Result<FileUse> use = use_file(request, ino, true);
  AHEAD_TRY(use);
  const auto kernel = request.mount.kernel_files.find(ino);
  const auto open = kernel ? request.mount.handles.open_inode(ino) : nullptr;
  for (const auto& opener : kernel ? kernel->openers() : decltype(kernel->openers()){}) {
    opener->end_call();  // the kernel keeps writers out meanwhile
    opener->drain();
  }
  const Mutation first = mutations.front(), last = mutations.back();
  const size_t count = mutations.size();
  if (open && open->has_locks()) {
    AHEAD_TRY(request.walk().settle());
    AHEAD_TRY(request.await_servers(ino));
    AHEAD_TRY(
        open->change(request, std::move(mutations),
                     request.mount.share.client().held_locks().guards_of(request.thread, ino)));
  } else {
    AHEAD_TRY(request.change(std::move(mutations)));
  }
  if (last.verb == Verb::resize && last.offset == 0) untold_losses(request.mount).forget(ino);
  if (!kernel) return {};
  kernel->note_reshaped(first, last, request.mount.self_access, request.mount.session);
  const uint64_t changes = kernel->size_changes();
  const Result<Inode> changed = open ? open->attributes() : request.mount.share.inode(ino);
  AHEAD_TRY(changed);
  kernel->note_own_changes(count, changed->content_version);
  kernel->note_size_known(changed->size, changes);
  return {};
}

void add_file_operations(fuse_lowlevel_ops& operations) {
  operations.read = serve<read_bytes>;
  operations.write = write_or_save_pages;
  operations.flush = serve<flush, Interruptible::no>;
  operations.fsync = serve<synchronise, Interruptible::if_killed>;
  operations.release = serve<release, Interruptible::no>;
}

}  // namespace ahead::client::mount
