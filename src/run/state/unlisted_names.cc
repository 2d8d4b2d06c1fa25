#include "run/state/unlisted_names.h"

#include "run/state/job.h"

namespace ahead::run {

void UnlistedNames::note(Ino folder, std::string_view text, Process* by) {
  const Key key = key_of(folder, text), of_folder = key_of(folder, Aspect::access);
  if (bytes_ <= kMaxUnlistedNameBytes && last(folder) != text) {
    Name& name = job().heap.make<Name>(text.size());
    name.folder = folder;
    name.by = by, name.at = job().journal.tail();
    name.earlier = std::exchange(newest_, &name);
    name.length = text.copy(reinterpret_cast<char*>(&name + 1), text.size());
    names_.add(of_folder, name);
    bytes_ += sizeof name + text.size();
    count_++;
  }
  job().stores.clear();  // others rely on the name from here on, even if we are killed
  recent_[of_folder % std::size(recent_)] = key;
}

std::string_view UnlistedNames::recall(Ino folder, size_t which) const {
  const Name* name = names_.find(key_of(folder, Aspect::access), [&](const Name& one) {
    return one.folder == folder && which-- == 0;
  });
  return name ? name->text() : "";
}

std::string_view UnlistedNames::last(Ino folder) const {
  const Name* name = names_.find(key_of(folder, Aspect::access), [&](const Name& one) {
    return one.folder == folder && !one.is_undone;
  });
  return name ? name->text() : "";
}

}  // namespace ahead::run
