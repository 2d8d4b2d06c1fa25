#include "run/state/lost_stores.h"

#include "run/state/job.h"

namespace ahead::run {

void LostStores::hear() {
  const LostPages& news = lease_table().lost_pages;
  const Time before = heard_through.exchange(news.last);
  for (const LostPages::File& file : news.files) {
    const Ino ino = file.at > before ? file.ino.load() : Ino::none;
    if (ino == Ino::none || !job().stored_files.filter.might_have(ino)) continue;
    if (killed_mappers > 0 || job().overlay.has_mappers(ino)) add({ino, file.error, true});
  }
}

}  // namespace ahead::run
