#include "client/daemon/lossy_files.h"

#include "fs/volume.h"
#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

// The one refusal that a job does not pass on to its program: see run/runtime/vfs/mutate.cc.
constexpr int kAskTheMount = kWallIsChanging;

bool may_give_path(const Mutation& mutation, Ino file, const CacheView& cache) {
  if (mutation.verb == Verb::link) return mutation.ino == file;
  if (mutation.verb != Verb::rename || volume_of(mutation.folder) != volume_of(file)) return false;
  const auto may_hold_it = [&](Ino folder, std::string_view name) {
    const std::optional<Ino> moved = cache.find_name(folder, name);
    Inode inode;
    return moved == file || (moved && cache.find_inode(*moved, inode) && inode.is_folder());
  };
  return may_hold_it(mutation.folder, mutation.name) ||
         (mutation.has(Mutation::kExchange) && may_hold_it(mutation.to_folder, mutation.to_name));
}

std::string without_name_at(std::string_view steps, uint32_t index) {
  StepWriter writer;
  for (StepReader reader(steps); const Step* step = reader.next();) {
    Step copy = *step;
    if (writer.count() == index) std::get<Mutation>(copy).name = {};
    std::visit([&](const auto& one) { writer.add(one); }, copy);
  }
  return std::move(writer).finish();
}

}  // namespace

std::optional<uint32_t> LossyFiles::spoil(Batch& batch, pid_t supervisor, const CacheView& cache,
                                          const HeldLocks& locks) const {
  if (files_.empty()) return std::nullopt;
  std::set<Ino> files(files_.begin(), files_.end());
  StepReader reader(batch.steps);
  for (uint32_t index = 0; const Step* step = reader.next(); index++) {
    const auto* mutation = std::get_if<Mutation>(step);
    for (auto file = files.begin(); mutation && file != files.end();) {
      if (!may_give_path(*mutation, *file, cache)) {
        ++file;
      } else if (!locks.is_open_in_family(supervisor, *file)) {
        file = files.erase(file);
      } else {
        batch.steps = without_name_at(batch.steps, index);
        return index;
      }
    }
  }
  return std::nullopt;
}

void LossyFiles::send_to_mount(Verdict& verdict, uint32_t spoiled) {
  for (Conflict& conflict : verdict.conflicts) {
    if (conflict.step == spoiled && conflict.error == EINVAL) conflict.error = kAskTheMount;
  }
}

}  // namespace ahead::client
