#include "tools/lab/load/sources.h"

#include <cmath>
#include <filesystem>

namespace ahead::tools::lab {
namespace {

Result<VolumeId> find_volume(client::DirectLink& link, const std::string& path) {
  Ino found = Ino::root;
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (name.empty() || found == Ino::none) break;
    const Ino folder = std::exchange(found, Ino::none);
    AHEAD_TRY(link.ask(FetchPath{folder, {name}}, [&](const Reply& reply, bool) {
      for (const Names& names : reply.facts.names) found = names.names.at(0).ino;
      return Status();
    }));
  }
  if (!is_volume_root(found)) return Error{EINVAL, path + " is not the root of a volume"};
  return volume_of(found);
}

}  // namespace

Result<Sources> Sources::create(client::DirectLink& link, const LoadPlan& plan,
                                const std::string& volume, uint32_t mode) {
  Sources made;
  const Result<VolumeId> id = find_volume(link, volume);
  AHEAD_TRY(id);
  made.volume_ = *id;
  made.files_ = std::max<uint64_t>(plan.files / plan.volumes.size(), 1);
  made.one_folder_ = plan.one_folder;
  while (made.leases_.size() * lease_size_in(made.volume_) < 4 + 2 * made.folders() + made.files_) {
    const auto lease = link.lease();
    AHEAD_TRY(lease);
    made.leases_.push_back(*lease);
  }
  const auto create = [&](Ino folder, const std::string& name, Ino ino, uint32_t bits) {
    return link.make(
        {.verb = Verb::create, .ino = ino, .folder = folder, .name = name, .mode = bits});
  };
  const Ino top = made.ino(0);
  const std::string run = "load-" + std::to_string(number_within_volume(top) / kLeaseInos);
  AHEAD_TRY(create(root_of(made.volume_), run, top, S_IFDIR | 0755));
  AHEAD_TRY(create(top, "outputs", made.outputs(), S_IFDIR | 0777));
  AHEAD_TRY(create(top, "includes", made.includes(), S_IFDIR | 0755));
  AHEAD_TRY(create(made.includes(), "common.h", made.header(), S_IFREG | 0666));
  for (uint64_t i = 0; i < made.folders(); i++) {
    const Ino group = made.group(i / kFanOut);
    if (i % kFanOut == 0) AHEAD_TRY(create(top, std::to_string(i), group, S_IFDIR | 0755));
    AHEAD_TRY(create(group, "block" + std::to_string(i), made.folder(i), S_IFDIR | 0755));
  }
  for (uint64_t i = 0; i < made.files_; i++) {
    const File file = made.file(i);
    AHEAD_TRY(create(file.folder, file.name, file.ino, S_IFREG | mode));
    AHEAD_TRY(link.make({.verb = Verb::write, .ino = file.ino, .data = content(file)}));
  }
  AHEAD_TRY(link.save());
  return made;
}

Ino Sources::ino(uint64_t number) const {
  return in_volume(volume_, static_cast<uint64_t>(leases_[number / lease_size_in(volume_)]) +
                                number % lease_size_in(volume_));
}

Sources::File Sources::file(uint64_t number) const {
  return {one_folder_ ? outputs() : folder(number / kFanOut),
          "cell" + std::to_string(number) + ".v", ino(4 + 2 * folders() + number)};
}

std::string Sources::content(const File& file) {
  std::string text =
      "module " + file.name + "; // " + std::to_string(static_cast<uint64_t>(file.ino));
  text.resize(100, ' ');
  return text;
}

Sources::File Sources::pick(std::mt19937_64& random) const {
  constexpr uint64_t kPrime = 2'654'435'761;  // scatters the popular ones over the folders
  const uint64_t rank = std::pow(files_ + 1.0, std::uniform_real_distribution()(random));
  return file(rank * kPrime % files_);
}

std::string make_text(std::mt19937_64& random, size_t size) {
  constexpr std::string_view kWords[] = {"wire ",   "assign ", "module ", "input ",
                                         "output ", "begin\n", "end\n",   "always "};
  std::string text;
  while (text.size() < size) {
    const uint64_t bits = random();
    text.append(kWords[bits & 7]).append(kWords[bits >> 3 & 7]);
    text.append(std::to_string(bits >> 44)).push_back(';');
  }
  text.resize(size);
  return text;
}

}  // namespace ahead::tools::lab
