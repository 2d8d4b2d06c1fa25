#include "sim/servers/model.h"

#include <fcntl.h>

namespace ahead::sim {

Model::Conflicts Model::run(const Batch& batch) {
  Conflicts conflicts;
  StepReader reader(batch.steps);
  for (uint32_t index = 0; const auto step = reader.next(); index++) {
    if (const auto* guess = std::get_if<Guess>(&*step)) {
      if (!holds(*guess)) conflicts.emplace_back(index, 0);
    } else if (const int error = make(batch.stream, std::get<Mutation>(*step))) {
      conflicts.emplace_back(index, error);
      break;
    }
  }
  return conflicts;
}

void Model::unlock_all(StreamId stream) {
  std::erase_if(locks, [&](const auto& lock) { return lock.second == stream; });
}

Ino Model::find(std::string_view name) const {
  const auto found = names.find(name);
  return found == names.end() ? Ino::none : found->second;
}

bool Model::holds(const Guess& guess) const {
  if (guess.aspect == Aspect::name) return find(guess.name) == Ino{guess.value};
  if (is_volume_root(guess.ino)) return guess.value == names_version;
  return files.contains(guess.ino) && files.at(guess.ino).version == guess.value;
}

int Model::make(StreamId stream, const Mutation& mutation) {
  const std::string name(mutation.name);
  if (mutation.verb == Verb::create) {
    if (!names.emplace(name, mutation.ino).second) return EEXIST;
    files[mutation.ino] = {};
    return names_version++, 0;
  }
  if (mutation.verb == Verb::remove || mutation.verb == Verb::rename) {
    if (!names.contains(name)) return ENOENT;
    if (name == mutation.to_name) return 0;
    const Ino ino = names.extract(name).mapped();
    if (mutation.verb == Verb::rename) names[std::string(mutation.to_name)] = ino;
    return names_version++, 0;
  }

  const bool unlocks = mutation.verb == Verb::lock && mutation.mode == F_UNLCK;
  if (!files.contains(mutation.ino) && !unlocks) return ESTALE;
  if (mutation.verb == Verb::lock) {
    const bool taken = locks.contains(mutation.ino) && locks.at(mutation.ino) != stream;
    if (taken) return mutation.mode == F_UNLCK ? 0 : EAGAIN;
    if (mutation.mode == F_UNLCK) {
      locks.erase(mutation.ino);
    } else {
      locks[mutation.ino] = stream;
    }
    return 0;
  }
  auto& [bytes, version] = files.at(mutation.ino);
  const size_t start = mutation.has(Mutation::kAppend) ? bytes.size() : mutation.offset;
  const size_t end = start + mutation.data.size();
  bytes.resize(mutation.verb == Verb::resize ? end : std::max(end, bytes.size()));
  mutation.data.copy(bytes.data() + start, mutation.data.size());
  return version++, 0;
}

}  // namespace ahead::sim
