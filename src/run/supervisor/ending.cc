#include "run/supervisor/ending.h"

#include <fcntl.h>
#include <unistd.h>

#include "run/state/description.h"

namespace ahead::run {

bool writes_inherited_files() {
  return std::ranges::any_of(std::span(job().inherited_outputs, job().inherited_output_count),
                             [](const auto& output) {
                               return output.description->holders > 1 ||
                                      output.description->last_use > job().journal.released;
                             });
}

Ending Ending::of_job(int status) {
  Ending ending{.status = status, .goes_on_writing = writes_inherited_files()};
  for (size_t i = 0; i < job().inherited_output_count; i++) {
    const auto& [fd, at_start, ino, description] = job().inherited_outputs[i];
    const Description::State& state = description->state;
    const bool known = description->last_use <= job().journal.released &&
                       state.offset != Description::kAtEnd &&
                       (!state.follows_end || state.offset == at_start);
    ending.offsets[i] = {fd, at_start, known ? std::optional(state.offset) : std::nullopt};
  }
  return ending;
}

void Ending::hand_back_offsets() const {
  for (const auto& [fd, at_start, at_end] : offsets) {
    if (fd < 0 || at_end == at_start) continue;
    const bool moved_by_others = static_cast<uint64_t>(::lseek(fd, 0, SEEK_CUR)) != at_start;
    if (at_end && !moved_by_others) {
      ::lseek(fd, static_cast<off_t>(*at_end), SEEK_SET);
    } else if (!(::fcntl(fd, F_GETFL) & O_APPEND) || jobs_appending_to(fd) > 0) {
      ::lseek(fd, 0, SEEK_END);
    }
  }
}

}  // namespace ahead::run
