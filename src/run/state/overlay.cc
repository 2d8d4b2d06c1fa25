#include "run/state/overlay.h"

#include <algorithm>

#include "run/state/job.h"

namespace ahead::run {
namespace {

// The journal finds a change's dependents by the facts that it changes, so it needs no key.
void note_writer(WriterStamp& stamp, Change& change) REQUIRES_JOB_LOCK {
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

void Overlay::adopt(const Inode& saved) {
  Node& node = add(saved.ino);
  node.saved = saved;
  reset(node);
}

void Overlay::reset(Node& node) {
  for (Name& name : node.names) drop(node, name);
  node.now = node.saved;
  node.root = node.saved.content;
  node.root_size = node.saved.size;
  node.body.clear();
  node.stamp = {};
}

void Overlay::set_name(Change& change, Ino folder, std::string_view text, Ino leads_to) {
  Name* name = find(folder, text);
  if (!name) {
    name = &job().heap.make<Name>(text.size());
    name->folder = folder;
    name->length = text.size();
    std::copy(text.begin(), text.end(), reinterpret_cast<char*>(name + 1));
    names_.add(key_of(folder, text), *name);
    find(folder)->names.push(*name);
  }
  name->leads_to = leads_to;
  note_writer(name->stamp, change);
}

void Overlay::apply(Change& change) {
  Mutation& mutation = change.mutation;
  const Plan& plan = change.plan;
  change.begin();
  if (mutation.verb == Verb::write && !change.appends) mutation.offset = change.patch.offset;
  for (int i = 0; i < plan.touch_count; i++) {
    const Touch& touch = plan.touches[i];
    Node* node = find(touch.ino);
    if (!node) node = &add(touch.ino);
    if (touch.role == Touch::Role::created) node->created_at = change.at;
    if (touch.ino == mutation.ino && change.has_patch()) {
      if (change.appends) change.patch.offset = node->now.size;
      node->body.push(change.patch);
    }
    if (node->now.is_folder() && (touch.role == Touch::Role::named || touch.changes_access))
      folders_changed_++;
    if (node->now.is_folder() && mutation.verb == Verb::set_attributes && touch.changes_access)
      last_change_of_rights_ = change.at;
    edit(node->now, touch, mutation);
    note_writer(node->stamp, change);
    node->version_seen = false;
    if (change.appends && change.description)
      change.description->appended.version = node->now.content_version;
  }
  if (plan.sets_name) set_name(change, mutation.folder, mutation.name, plan.name_leads_to);
  if (plan.sets_to_name) {
    set_name(change, mutation.to_folder, mutation.to_name, plan.to_name_leads_to);
  }
}

void Overlay::confirm_name(const Change& change, Ino folder, std::string_view text) {
  Name& name = *find(folder, text);
  if (name.stamp.at() == change.at) drop(*find(folder), name);
}

void Overlay::confirm(Change& change) {
  const Mutation& mutation = change.mutation;
  const Plan& plan = change.plan;
  if (plan.sets_name) confirm_name(change, mutation.folder, mutation.name);
  if (plan.sets_to_name) confirm_name(change, mutation.to_folder, mutation.to_name);
  for (int i = 0; i < plan.touch_count; i++) {
    Node& node = *find(plan.touches[i].ino);
    if (plan.touches[i].ino == mutation.ino && change.has_patch()) node.body.remove(change.patch);
    edit(node.saved, plan.touches[i], mutation);
    if (node.stamp.at() == change.at) drop(node);
  }
}

// The verdict on a batch that was sent twice may show later batches too. Patches can be laid over
// that again, but versions would be counted twice, so only the bytes are taken from it.
void Overlay::confirm(const Inode& saved) {
  Node* node = find(saved.ino);
  if (!node) return;
  node->root = node->saved.content = saved.content;
  node->root_size = saved.size;
}

void Overlay::drop(Node& folder, Name& name) {
  folder.names.remove(name);
  names_.remove(name);
  job().heap.destroy(name, name.length);
}

void Overlay::drop(Node& node) {
  nodes_.remove(node);
  all_.remove(node);
  job().heap.destroy(node);
}

void Overlay::drop_unchanged() {
  for (Node& node : all_) {
    if (node.stamp.at() == 0) drop(node);
  }
}

bool Overlay::is_mapped(Ino ino) const {
  return std::find(mapped_, mapped_ + mapped_end_, ino) != mapped_ + mapped_end_;
}

bool Overlay::map(Ino ino) {
  auto* slot = std::find(mapped_, mapped_ + kMaxMapped, Ino::none);
  if (slot == mapped_ + kMaxMapped) return false;
  *slot = ino;
  mapped_end_ = std::max<int>(mapped_end_, slot - mapped_ + 1);
  return true;
}

void Overlay::unmap(Ino ino) {
  auto* slot = std::find(mapped_, mapped_ + kMaxMapped, ino);
  AHEAD_CHECK(slot != mapped_ + kMaxMapped);
  *slot = Ino::none;
}

}  // namespace ahead::run
