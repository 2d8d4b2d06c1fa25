#include "run/state/overlay.h"

#include <algorithm>

#include "fs/advisory_locks.h"
#include "run/state/job.h"

namespace ahead::run {
namespace {

bool set_written_lock(Ino ino, short type) {
  struct flock lock = lock_for(AdvisoryLock::written, ino, type);
  return sys(SYS_fcntl, kIndexFd, F_OFD_SETLK, &lock) == 0;
}

// The journal finds a change's dependents by the facts that it changes, so it needs no key.
void note_writer(WriterStamp& stamp, Writing& change) REQUIRES_JOB_LOCK {
  Record keyless = change;
  stamp.affect(keyless);
}

}  // namespace

Overlay::Name* Overlay::find(Ino folder, std::string_view text) const {
  return names_.find(key_of(folder, text), [&](const Name& name) {
    return name.folder == folder && name.text() == text;
  });
}

Overlay::Node& Overlay::add(Ino ino) {
  Node& node = job().heap.make<Node>();
  nodes_.add(key_of(ino, Aspect::attributes), node);
  all_.push(node);
  return node;
}

Overlay::Node& Overlay::adopt(const Inode& saved) {
  Node& node = add(saved.ino);
  node.saved = saved;
  reset(node);
  return node;
}

void Overlay::reset(Node& node) {
  for (Name& name : node.names) drop(node, name);
  node.now = node.saved;
  node.root = node.saved.content;
  node.root_size = node.saved.size;
  node.body.clear();
  node.xattrs = nullptr;
  node.stamp = {};
  node.last_change = node.mode_changed_at = 0;
}

void Overlay::leave_home(const Name& name) {
  Node* const node = LocalInos::is_local(name.leads_to) ? find(name.leads_to) : nullptr;
  if (node && node->home == &name) node->home = nullptr;
}

void Overlay::set_name(Writing& change, const Mutation& mutation, Ino folder, std::string_view text,
                       Ino leads_to, bool moves_paths) {
  const bool is_local = LocalInos::is_local(folder);
  Name* name = find(folder, text);
  const bool is_new = !name && mutation.verb == Verb::create;
  if (!name) {
    name = &job().heap.make<Name>(text.size());
    name->folder = folder;
    name->length = text.size();
    std::copy(text.begin(), text.end(), reinterpret_cast<char*>(name + 1));
    names_.add(key_of(folder, text), *name);
    find(folder)->names.push(*name);
    if (is_local) local_name_counts_[slot_of(text)]++, local_names_++;
  }
  leave_home(*name);
  name->leads_to = leads_to;
  name->is_new = is_new;
  name->time = mutation.time;
  note_writer(name->stamp, change);
  if (!is_local) return;
  name->is_public = static_cast<const LocalChange&>(change).risk != Risk::none;
  if (leads_to != Ino::none) find(leads_to)->home = name;
  if (moves_paths && !std::exchange(name->moves_paths, true)) local_path_names_++;
}

void Overlay::edit_nodes(Writing& change, const Mutation& mutation, const Plan& plan) {
  bool moves_paths = false;
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    Node* node = find(touch.ino);
    AHEAD_CHECK(node || touch.role == Touch::Role::created);
    if (!node) node = &add(touch.ino);
    if (touch.role == Touch::Role::created) node->created_at = change.at;
    if (touch.ino == mutation.ino && change.has_patch()) {
      if (change.appends) change.patch.offset = node->now.size;
      node->body.push(change.patch);
    }
    const bool sets_rights =
        (mutation.verb == Verb::set_attributes || mutation.list_kind()) && touch.changes_access;
    if (LocalInos::is_local(touch.ino)) {
      if (sets_rights) last_change_of_local_mode_ = node->mode_changed_at = change.at;
    } else if (node->now.is_folder()) {
      if (touch.role == Touch::Role::named || touch.changes_access) counts_.folders_changed++;
      if (sets_rights) last_change_of_rights_ = change.at;
    }
    edit(node->now, touch, mutation);
    if (mutation.sets_user_xattrs()) node->xattrs = &mutation;
    // The kernel's count of a folder's links need not be 2 when it is empty: on btrfs it is 1.
    if (node->now.is_folder() && touch.role == Touch::Role::named && touch.links < 0)
      node->now.links = 0;
    moves_paths |= LocalInos::is_local(touch.ino) && touch.role != Touch::Role::folder &&
                   touch.role != Touch::Role::subject && !node->now.is_file();
    if (!node->is_busy || touch.role != Touch::Role::folder) note_writer(node->stamp, change);
    node->last_change = change.at;
    node->version_seen = false;
    if (change.appends && change.description)
      change.description->appended.version = node->now.content_version;
  }
  if (plan.sets_name)
    set_name(change, mutation, mutation.folder, mutation.name, plan.name_leads_to, moves_paths);
  if (plan.sets_to_name) {
    set_name(change, mutation, mutation.to_folder, mutation.to_name, plan.to_name_leads_to,
             moves_paths);
  }
  // Last, so that a walk which reads the new count also finds the names.
  if (moves_paths) job().local.folders_changed++;
}

void Overlay::apply(Change& change) {
  change.begin();
  if (change.mutation.verb == Verb::write && !change.appends)
    change.mutation.offset = change.patch.offset;
  edit_nodes(change, change.mutation, change.plan);
}

void Overlay::apply(LocalChange& change) {
  if (change.plan.touch_count == 0) return;
  change.begin();
  if (change.mutation.verb == Verb::write && !change.appends)
    change.mutation.offset = change.patch.offset;
  edit_nodes(change, change.mutation, change.plan);
  local_changes_.push(change);
}

// A rollback applies again only what is unconfirmed, but these are not sure to be on disk yet.
void Overlay::restore_confirmed_local_changes() {
  for (LocalChange& change : local_changes_) {
    if (change.at > job().journal.confirmed) {
      local_changes_.remove(change);
    } else {
      edit_nodes(change, change.mutation, change.plan);
    }
  }
}

void Overlay::forget_name(const Writing& change, Ino folder, std::string_view text) {
  Name& name = *find(folder, text);
  if (name.stamp.at() == change.at) drop(*find(folder), name);
}

void Overlay::forget(Writing& change, const Mutation& mutation, const Plan& plan) {
  if (plan.sets_name) forget_name(change, mutation.folder, mutation.name);
  if (plan.sets_to_name) forget_name(change, mutation.to_folder, mutation.to_name);
  for (const Touch& touch : std::span(plan.touches, plan.touch_count)) {
    Node& node = *find(touch.ino);
    if (touch.ino == mutation.ino && change.has_patch()) node.body.remove(change.patch);
    edit(node.saved, touch, mutation);
    if (node.xattrs == &mutation) node.xattrs = nullptr;
    if (node.last_change == change.at) drop(node);
  }
}

void Overlay::confirm(Change& change) { forget(change, change.mutation, change.plan); }

void Overlay::retire(LocalChange& change) {
  if (change.plan.touch_count == 0) return;
  AHEAD_CHECK(change.is_made && local_changes_.first() == &change);
  local_changes_.remove(change);
  for (const Touch& touch : std::span(change.plan.touches, change.plan.touch_count)) {
    counts_.retired.note_change(touch.ino);
    if (const Node& node = *find(touch.ino); node.last_change == change.at) note_shown_time(node);
  }
  forget(change, change.mutation, change.plan);
}

void Overlay::note_shown_time(const Node& node) {
  const Key key = key_of(node.now.ino, Aspect::attributes);
  if (ShownTime* old = shown_times_.find(key)) {
    shown_times_.remove(*old), job().heap.destroy(*old);
    shown_time_count_--;
  }
  if (node.time_shown_at != node.last_change || node.now.links == 0 ||
      shown_time_count_ == kMaxShownTimes)
    return;
  ShownTime& time = job().heap.make<ShownTime>();
  time.real = job().sinks.find(job().local.inos.id_of(node.now.ino))->real_change_time;
  time.shown = node.now.ctime;
  time.is_in_temp_folder = node.was_shown_in_temp_folder;
  shown_times_.add(key, time);
  shown_time_count_++;
}

void Overlay::forget_shown_times(ShownTimes which) {
  ShownTime* behind = nullptr;
  const auto move_on = [&](ShownTime* next) REQUIRES_JOB_LOCK {
    if (behind && (which == ShownTimes::all || behind->is_in_temp_folder)) {
      shown_times_.remove(*behind), job().heap.destroy(*behind);
      shown_time_count_--;
    }
    behind = next;
  };
  shown_times_.for_each([&](ShownTime& time) REQUIRES_JOB_LOCK { move_on(&time); });
  move_on(nullptr);
}

Time Overlay::shown_time(Ino ino, Time real) const {
  const ShownTime* time = shown_times_.find(key_of(ino, Aspect::attributes));
  return time && time->real == real ? time->shown : real;
}

// The verdict on a batch that was sent twice may show later batches too. Patches can be laid over
// that again, but versions would be counted twice, so only the bytes are taken from it.
void Overlay::confirm(const Inode& saved) {
  Node* node = find(saved.ino);
  if (!node) return;
  node->root = node->saved.content = saved.content;
  node->root_size = saved.size;
  node->root_is_newer = saved.content_version != node->saved.content_version;
  for (Inode* predicted : {&node->saved, &node->now}) {
    if (predicted->content_version == saved.content_version && predicted->size == saved.size)
      predicted->hole_blocks = saved.hole_blocks;
  }
}

void Overlay::drop(Node& folder, Name& name) {
  if (LocalInos::is_local(name.folder)) {
    leave_home(name);
    local_name_counts_[slot_of(name.text())]--, local_names_--;
    local_path_names_ -= name.moves_paths;
  }
  folder.names.remove(name);
  names_.remove(name);
  job().heap.destroy(name, name.length);
}

void Overlay::drop(Node& node) {
  if (node.is_announced) set_written_lock(node.now.ino, F_UNLCK);
  nodes_.remove(node);
  all_.remove(node);
  job().heap.destroy(node);
}

void Overlay::drop_unchanged() {
  for (Node& node : all_) {
    if (node.last_change == 0) drop(node);
  }
}

bool Overlay::is_mapped(Ino ino) const {
  return on_mount_.might_have(key_of(ino, Aspect::content));
}

bool Overlay::is_paged(Ino ino) const {
  return is_mapped(ino) || lease_table().mapped.might_have(ino);
}

bool Overlay::announce_write(Ino ino) {
  if (const Node* node = find(ino); node && node->is_announced) return true;
  last_announced = ino;
  // The daemon lists the file first and looks for the lock afterwards.
  if (set_written_lock(ino, F_RDLCK) && !lease_table().mapped.might_have(ino)) return true;
  return withdraw_unused_announcement(ino), false;
}

void Overlay::announce_writes_again() {
  for (const Node& node : all_) {
    if (node.is_announced) set_written_lock(node.now.ino, F_RDLCK);
  }
}

void Overlay::withdraw_unused_announcement(Ino ino) {
  if (const Node* node = find(ino); !node || !node->is_announced) set_written_lock(ino, F_UNLCK);
}

Overlay::MountFile* Overlay::find_on_mount(Ino ino) const {
  return on_mount_.find(key_of(ino, Aspect::content),
                        [&](const MountFile& one) { return one.ino == ino; });
}

Overlay::MountFile& Overlay::put_on_mount(Ino ino) {
  if (MountFile* const known = find_on_mount(ino)) return *known;
  MountFile& added = job().heap.make<MountFile>();
  added.ino = ino;
  on_mount_.add(key_of(ino, Aspect::content), added);
  return added;
}

bool Overlay::has_mappers(Ino ino) const {
  const MountFile* const file = find_on_mount(ino);
  return file && file->mappers > 0;
}

void Overlay::map(Ino ino) {
  put_on_mount(ino).mappers++;
  mappings_++;
}

void Overlay::unmap(Ino ino) {
  MountFile* const file = find_on_mount(ino);
  AHEAD_CHECK(file && file->mappers > 0);
  mappings_--;
  if (--file->mappers > 0 || file->is_kept) return;
  on_mount_.remove(*file);
  job().heap.destroy(*file);
}

void Overlay::keep_on_mount(Ino ino) { kept_ += !std::exchange(put_on_mount(ino).is_kept, true); }

bool Overlay::keep_on_mount_if_spare(Ino ino) {
  constexpr size_t kMostKept = 128;
  const MountFile* const file = find_on_mount(ino);
  if (kept_ >= kMostKept && !(file && file->is_kept)) return false;
  return keep_on_mount(ino), true;
}

}  // namespace ahead::run
