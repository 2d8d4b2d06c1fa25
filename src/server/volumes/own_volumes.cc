#include "server/volumes/own_volumes.h"

#include <random>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"

namespace ahead::server::volumes {
namespace {

constexpr char kVolumesAreLostFile[] = "volumes-are-lost";  // the operator's word

Result<std::optional<std::string>> read_if_there(const std::string& path) {
  const auto text = read_file(path);
  if (!text && text.error().code == ENOENT) return std::optional<std::string>();
  AHEAD_TRY(text);
  return std::optional(*text);
}

}  // namespace

Status claim_volumes_folder(const std::string& data) {
  const std::string folder = data + "/volumes", own_path = data + "/own-volumes",
                    word_path = data + "/" + kVolumesAreLostFile;
  std::optional<std::string> own, id, word;
  AHEAD_TRY(assign(own, read_if_there(own_path)));
  AHEAD_TRY(assign(id, read_if_there(folder + "/id")));
  AHEAD_TRY(assign(word, read_if_there(word_path)));
  if (own && id != own && !word) {
    return Error{ENOENT, concat(folder,
                                " is not the folder that this server last ran with: is its disk "
                                "mounted? To go on without that one, create the file '",
                                kVolumesAreLostFile, "' in ", data)};
  }
  if (!id) {
    std::random_device random;
    id = concat(std::hex, random(), random(), "\n");
    AHEAD_TRY(make_folder(folder));
    AHEAD_TRY(replace_file(folder + "/id", *id));
  }
  if (own != id) AHEAD_TRY(replace_file(own_path, *id));
  return remove_tree(word_path);
}

}  // namespace ahead::server::volumes
