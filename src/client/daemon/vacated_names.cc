#include "client/daemon/vacated_names.h"

#include "wire/protocol/steps.h"

namespace ahead::client {

std::vector<VacatedName> vacated_names(const Batch& batch, const CacheView& cache) {
  std::vector<VacatedName> names;
  const auto add = [&](Ino folder, std::string_view name) {
    if (const Ino ino = cache.find_name(folder, name).value_or(Ino::none); ino != Ino::none)
      names.push_back({folder, std::string(name), ino});
  };
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* change = std::get_if<Mutation>(step);
    if (!change || (change->verb != Verb::remove && change->verb != Verb::rename)) continue;
    add(change->folder, change->name);
    if (change->verb == Verb::rename) add(change->to_folder, change->to_name);
  }
  return names;
}

}  // namespace ahead::client
