#include "run/runtime/vfs/late_times.h"

#include "run/runtime/vfs/facts.h"
#include "run/runtime/vfs/memo.h"
#include "run/runtime/vfs/path.h"

namespace ahead::run {
namespace {

// Gives `visit` the unconfirmed changes in the process's past that have set the time of a file
// which still has a name, newest first, for as long as it returns true.
void for_each_timed_change(auto visit) REQUIRES_JOB_LOCK {
  for (TimedChange one = actor().antecedents.timed; one.at > job().journal.confirmed;
       one = one.change->timed_before) {
    const Change& change = *one.change;
    Overlay::Node* node = job().overlay.find(change.mutation.ino);
    if (change.undone || change.is_saved || !node || node->now.links == 0) continue;
    if (!visit(change, *node)) return;
  }
}

// Where a symlink that the job has just made leads, as far as is known without a guess.
Ino target_of(const Overlay::Node& link, Ino folder) REQUIRES_JOB_LOCK {
  const Patch* text = link.body.newest();
  if (!text) return Ino::none;
  std::string_view path(text->data, text->length);
  if (path.starts_with('/')) folder = enter_share(path) ? Ino::root : Ino::none;
  for (std::string_view name; folder != Ino::none && !(name = next_name(path)).empty();) {
    if (Inode inode; name == "..") {
      folder = read_unguessed_locked(folder, inode) == 0 ? inode.parent : Ino::none;
    } else if (const Overlay::Name* changed = job().overlay.find(folder, name)) {
      folder = changed->leads_to;
    } else if (name != ".") {
      folder = program().cache.find_name(folder, name).value_or(Ino::none);
    }
  }
  return folder;
}

// The last files to have been written whose times nobody has seen, newest first.
class UnseenTimes {
 public:
  explicit UnseenTimes(Ino published) REQUIRES_JOB_LOCK {
    for_each_timed_change([&](const Change& change, Overlay::Node& node) REQUIRES_JOB_LOCK {
      if (find(&node) < count_) return true;
      const bool is_published = node.now.ino == published;
      if (node.time_shown_at > change.at || !job().settings.user.owns(node.now) ||
          volume_of(node.now.ino) != volume_of(published))
        return false;
      all_[count_++] = {&node, &change};
      return count_ < std::size(all_) && !is_published;
    });
  }

  // How many of them reach back to the oldest that is this node, or has been put below it.
  size_t count_through(const Overlay::Node* node, int depth = 0) const REQUIRES_JOB_LOCK {
    constexpr int kDeepest = 64;  // for the stack's sake
    if (!node || count_ == 0 || depth == kDeepest) return 0;
    size_t most = find(node) < count_ ? find(node) + 1 : 0;
    for (const Overlay::Name& name : node->names)
      most = std::max(most, count_through(job().overlay.find(name.leads_to), depth + 1));
    return most;
  }

  void carry(size_t count) REQUIRES_JOB_LOCK {
    while (count-- > 0) {
      const Inode& file = all_[count].node->now;
      if (!all_[count].change->mutation.sets_mtime_to_now()) continue;
      Plan plan;
      plan.touches[plan.touch_count++] = {.ino = file.ino, .role = Touch::Role::subject};
      const Mutation carrier{.verb = Verb::set_attributes,
                             .flags = Mutation::kCarriesTime,
                             .time = file.ctime,
                             .ino = file.ino};
      Change& change = record_change(actor(), carrier, plan);
      change.is_guess = !change.is_undated;
    }
  }

 private:
  struct File {
    const Overlay::Node* node;
    const Change* change;
  };

  size_t find(const Overlay::Node* node) const {
    return std::ranges::find(all_, all_ + count_, node, &File::node) - all_;
  }

  File all_[kMaxCarriedTimes];
  size_t count_ = 0;
};

}  // namespace

long guess_no_restamp() {
  long result = 0;
  for_each_timed_change([&](const Change&, Overlay::Node& node) REQUIRES_JOB_LOCK {
    Inode file = node.now;
    const Key key = key_of(file.ino, Aspect::attributes);
    GuessMemo memo(key);
    if (job().contended.has(key) || job().contended.has(key_of_own_times())) {
      result = need_progress("the time of a file that others watch");
    } else if (!memo.has(
                   {Aspect::attributes, file.ino, {}, version_of(file, Aspect::attributes)})) {
      result = read_and_guess_locked(file.ino, Aspect::attributes, file);
      if (result == 0) memo.note();
    }
    return false;
  });
  return result;
}

// No call tells which members of a `struct stat` a program reads. These stat their operands for
// the type, mode, size and identity alone, and they are how scripts put a draft in place.
bool may_use_times_shown() {
  const std::string_view name = process().name;
  return name != "mv" && name != "ln" && name != "cmp" && name != "chmod" && name != "grep";
}

PublishedNames names_published_by(const Mutation& mutation, const Plan& plan) {
  const auto retires_to = [&](Ino folder, std::string_view text) REQUIRES_JOB_LOCK {
    if (mutation.verb != Verb::rename || !mutation.has(Mutation::kExchange)) return false;
    const Overlay::Name* name = job().overlay.find(folder, text);
    return name && name->is_new;
  };
  return {.name = plan.sets_name && !retires_to(mutation.folder, mutation.name),
          .to_name = plan.sets_to_name && !retires_to(mutation.to_folder, mutation.to_name)};
}

void carry_published_times(Ino folder, std::string_view name) {
  const Overlay::Name* made = job().overlay.find(folder, name);
  const Overlay::Node* node = made ? job().overlay.find(made->leads_to) : nullptr;
  // The sequencer sees to the changes that a file has had in the batch that names it.
  if (node && node->now.is_file() && node->created_at > job().journal.last_boundary()) return;
  if (node && node->now.is_symlink()) node = job().overlay.find(target_of(*node, folder));
  if (!node || !node->has_new_time() || (node->now.is_folder() && node->names.empty())) return;
  UnseenTimes unseen(node->now.ino);
  unseen.carry(unseen.count_through(node));
}

}  // namespace ahead::run
