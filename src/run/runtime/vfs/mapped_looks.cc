#include "run/runtime/vfs/mapped_looks.h"

#include "run/runtime/vfs/local.h"

namespace ahead::run {

MappedLooks::Place MappedLooks::reserve(int fd, FileId id) {
  struct stat status;
  if (sys(SYS_fstat, fd, &status) < 0 || FileId::of(status) != id || !S_ISREG(status.st_mode) ||
      has_just_changed(status))
    return 0;
  const auto index = static_cast<Place>(std::find(is_used_, is_used_ + count_, false) - is_used_);
  if (index == kMostFiles) return 0;
  covered_ = {};
  count_ = std::max(count_, index + 1);
  files_[index] = {.look = Look::of(status, Look::kContent | Look::kChanged)};
  Path link;
  set_path_by_descriptor(link, fd);
  char* const path = files_[index].path;
  // A path that has been cut short, or a name that has been removed, does not lead to the file.
  const bool is_found = sys(SYS_readlink, link.c_str(), path, sizeof(File::path) - 1) > 0 &&
                        sys(SYS_lstat, path, &status) == 0 && FileId::of(status) == id;
  return is_found ? index + 1 : 0;
}

void MappedLooks::forget_uses() { std::fill_n(is_used_, count_, false); }

void MappedLooks::note_use(Place place) {
  AHEAD_CHECK(place > 0 && place <= count_);
  is_used_[place - 1] = true;
}

bool MappedLooks::log_loads() {
  if (!begin_look()) return true;
  Process& me = actor();
  const Position undated = std::max(me.last_undated(false), me.last_untold());
  if (Past{me.anchor.at, undated} == covered_) return true;
  // The call is over, so it is too late for a checkpoint, and hence for a new check.
  const bool is_checked = undated && has_open_check(undated);
  const bool follows_output = undated && !is_checked;
  if (follows_output && !put_looks_behind_barrier()) return false;
  const Anchor anchor = is_checked ? Anchor{&me, me.last_check} : me.anchor;
  if (!undated && anchor.at <= job().journal.confirmed) return true;
  for (Place index = 0; index < count_; index++) {
    if (!is_used_[index]) continue;
    Look look = files_[index].look;
    const bool is_alike = look.is_checked == is_checked && look.follows_output == follows_output;
    const bool is_in_open_batch = !is_checked && look.anchor.at > job().journal.last_boundary();
    if (is_alike && (is_in_open_batch || look.anchor.at == anchor.at)) continue;
    look.anchor = anchor, look.is_checked = is_checked, look.follows_output = follows_output;
    if (add_to_log(look, files_[index].path) < 0) return false;
    files_[index].look = look;
  }
  // Either kind can be repeated as soon as its batch has been closed.
  if (undated && !(is_checked ? has_open_check(undated) : me.ordered_looks.covers(undated)))
    return false;
  covered_ = {me.anchor.at, undated};
  return true;
}

}  // namespace ahead::run
