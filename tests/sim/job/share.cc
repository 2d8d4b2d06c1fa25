#include "sim/job/share.h"

#include <fcntl.h>

#include <span>

#include "wire/protocol/steps.h"

namespace ahead::sim {

Share::Share() {
  inodes_[Ino::root] = {.ino = Ino::root, .parent = Ino::root, .mode = S_IFDIR | 0777, .links = 2};
}

std::vector<Conflict> Share::run(const Batch& batch) {
  Share transaction = *this;
  std::vector<Conflict> conflicts;
  StepReader reader(batch.steps);
  for (uint32_t index = 0; const auto step = reader.next(); index++) {
    if (const auto* guess = std::get_if<Guess>(&*step)) {
      if (!transaction.holds(*guess)) conflicts.push_back({index});
    } else if (const int error = transaction.make(batch.stream, std::get<Mutation>(*step))) {
      conflicts.push_back({index, error});
      break;
    }
  }
  if (conflicts.empty()) *this = std::move(transaction);
  return conflicts;
}

bool Share::holds(const Guess& guess) const {
  if (guess.aspect == Aspect::name)
    return has(guess.ino) && find(guess.ino, guess.name) == Ino{guess.value};
  return has(guess.ino) && version_of(inode(guess.ino), guess.aspect) == guess.value;
}

int Share::make(StreamId stream, const Mutation& mutation) {
  Plan planned;
  if (const int error = plan(*this, kUser, mutation, planned)) return error;
  if (mutation.verb == Verb::lock) return lock(stream, mutation);
  if (mutation.ino == kFullIno && mutation.offset + mutation.data.size() > kRoom) return ENOSPC;
  if (mutation.changes_bytes()) inodes_.at(mutation.ino).content = new_content(mutation);
  for (const Touch& touch : std::span(planned.touches, planned.touch_count)) {
    edit(inodes_[touch.ino], touch, mutation);
  }
  if (planned.sets_name)
    names_[{mutation.folder, std::string(mutation.name)}] = planned.name_leads_to;
  if (planned.sets_to_name)
    names_[{mutation.to_folder, std::string(mutation.to_name)}] = planned.to_name_leads_to;
  return 0;
}

int Share::lock(StreamId stream, const Mutation& mutation) {
  const std::pair owner(stream, mutation.owner);
  const bool mine = locks_.try_emplace(mutation.ino, owner).first->second == owner;
  if (mutation.mode != F_UNLCK) return mine ? 0 : EAGAIN;
  if (mine) locks_.erase(mutation.ino);
  return 0;
}

Hash Share::new_content(const Mutation& mutation) const {
  std::string bytes(bytes_of(mutation.ino));
  const size_t start = mutation.has(Mutation::kAppend) ? bytes.size() : mutation.offset;
  const size_t end = start + mutation.data.size();
  bytes.resize(mutation.verb == Verb::resize ? end : std::max(end, bytes.size()));
  mutation.data.copy(bytes.data() + start, mutation.data.size());
  Hash content;
  const uint64_t place[] = {segment().size(), bytes.size()};
  if (!bytes.empty()) std::memcpy(content.bytes.data(), place, sizeof place);
  segment() += bytes;
  return content;
}

std::string& Share::segment() {
  static std::string bytes;
  return bytes;
}

std::pair<uint64_t, uint32_t> Share::place_of(const Hash& content) {
  uint64_t place[2];
  std::memcpy(place, content.bytes.data(), sizeof place);
  return {place[0], place[1]};
}

std::string_view Share::bytes_of(Ino ino) const {
  const auto [offset, length] = place_of(inode(ino).content);
  return std::string_view(segment()).substr(offset, length);
}

Ino Share::find(Ino folder, std::string_view name) const {
  if (name == "..") return Ino::root;  // folders are one deep
  const auto found = names_.find({folder, std::string(name)});
  return found == names_.end() ? Ino::none : found->second;
}

Ino Share::find(std::string_view path) const {
  const auto [folder, name] = place_of(path);
  return find(folder, name);
}

std::pair<Ino, std::string_view> Share::place_of(std::string_view path) const {
  const std::string_view folder = folder_of(path);
  if (folder.empty()) return {Ino::root, path};
  return {find(folder), path.substr(folder.size() + 1)};
}

int Share::get(Ino ino, Aspect, Inode& found) { return has(ino) ? found = inode(ino), 0 : ESTALE; }

}  // namespace ahead::sim
