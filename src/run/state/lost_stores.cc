#include "run/state/lost_stores.h"

#include "run/state/job.h"

namespace ahead::run {

void LostStores::add_for_ended_mount(Ino file, pid_t group) {
  if (!job().settings.is_shell) return add({file, ENOTCONN, true});
  job().processes.for_each([&](Process& process) {
    if (process.group == group && &process != job().first_process)
      has_marked_processes = process.is_beside_lost_stores = true;
  });
}

void LostStores::hear() {
  const LostPages& news = lease_table().lost_pages;
  const Time before = heard_through.exchange(news.last);
  // The daemon's end counts against every mapper already.
  if (lease_table().has_stopped) return;
  for (const LostPages::File& file : news.files) {
    const Ino ino = file.at > before ? file.ino.load() : Ino::none;
    if (ino == Ino::none || !job().stored_files.filter.might_have(ino)) continue;
    if (killed_mappers > 0 || job().overlay.has_mappers(ino)) add({ino, file.error, true});
  }
}

}  // namespace ahead::run
