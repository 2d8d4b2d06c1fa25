#include "server/cluster/earlier_blobs.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>
#include <charconv>

#include "base/fd.h"
#include "base/log.h"
#include "server/log/pack.h"

namespace ahead::server::cluster {
namespace {

std::string stem_of(const BlobName& name) {
  return concat(name.last, "-", std::hex, name.hash[0], name.hash[1]);
}

// Takes the number that `text` begins with, and the character after it.
uint64_t take_number(std::string_view& text) {
  uint64_t number = 0;
  const char* const end = std::from_chars(text.data(), text.data() + text.size(), number).ptr;
  text.remove_prefix(std::min<size_t>(end + 1 - text.data(), text.size()));
  return number;
}

}  // namespace

// A file that is there already may be durable, so it is only overwritten with the same bytes.
Status write_unframed(const std::string& folder, const BlobName& name, std::string_view bytes) {
  const std::string path = folder + "/" + stem_of(name);
  const auto file = open_file(path, O_WRONLY | O_CREAT);
  AHEAD_TRY(file);
  if (const Status written = write_all(file->get(), bytes); !written)
    return Error{written.error().code, path + ": " + written.error().message};
  if (::ftruncate(file->get(), std::ssize(bytes)) != 0 || ::fdatasync(file->get()) != 0)
    return system_error(path);
  return {};
}

void remove_unframed(const std::string& folder, const BlobName& name) {
  ::unlink((folder + "/" + stem_of(name)).c_str());
}

EarlierBlobs::EarlierBlobs(std::string folder, const std::vector<std::string>& file_names)
    : folder_(std::move(folder)) {
  for (const std::string& name : file_names) {
    if (pack_named(name) || name.starts_with(kSmallBlobsPrefix)) {
      files_.try_emplace(name);
    } else if (std::isdigit(static_cast<unsigned char>(name.front()))) {
      add_old_file(name);
    }
  }
}

void EarlierBlobs::add_old_file(const std::string& file_name) {
  std::string_view rest = file_name;
  const Position last = take_number(rest);
  files_[file_name] = {.last = last, .is_scanned = true};
  const size_t dot = file_name.find('.');
  Place place{file_name, 0, kBlobBytes};
  if (dot != file_name.npos) {
    rest = std::string_view(file_name).substr(dot + 1);
    place.file_name = pack_name(PackId{take_number(rest)});
    place.offset = take_number(rest);
    place.size = std::min(take_number(rest), kBlobBytes);
    File& pack = files_[place.file_name];
    pack = {.last = std::max(pack.last, last), .is_scanned = true};
  }
  places_[file_name.substr(0, dot)].insert(std::move(place));
}

void EarlierBlobs::scan_files() {
  for (auto& [name, file] : files_) {
    if (file.is_scanned || !std::has_single_bit(++file.scans_wanted)) continue;
    const FoundFrames found = find_frames(folder_, name);
    for (const Frame& frame : found.frames) {
      file.last = std::max(file.last, frame.name.last);
      places_[stem_of(frame.name)].insert({name, frame.offset, frame.size});
    }
    file.is_scanned = found.status || found.status.error().code == ENOENT;
    file.scan = file.is_scanned ? Status() : found.status;
  }
}

Result<std::string> EarlierBlobs::get(const BlobName& name) {
  const std::string stem = stem_of(name);
  if (!places_.contains(stem)) scan_files();
  Error why{ENOENT, concat(folder_, " has no blob ", stem)};
  for (const auto& [file_name, file] : files_) {
    if (!file.scan) why = {EIO, file.scan.error().message};
  }
  const auto found = places_.find(stem);
  if (found == places_.end()) return why;
  for (const Place& place : found->second) {
    auto bytes = read_blob(folder_ + "/" + place.file_name, {name, place.offset, place.size});
    if (bytes) return bytes;
    if (why.code != EIO) why = bytes.error();
  }
  return why;
}

void EarlierBlobs::sweep(Position trimmed) {
  scan_files();
  const size_t removed = std::erase_if(files_, [&](const auto& entry) {
    const auto& [name, file] = entry;
    return file.is_scanned && file.last <= trimmed &&
           (::unlink((folder_ + "/" + name).c_str()) == 0 || errno == ENOENT);
  });
  if (removed == 0) return;
  for (auto& [stem, places] : places_)
    std::erase_if(places, [this](const Place& place) { return !files_.contains(place.file_name); });
  std::erase_if(places_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace ahead::server::cluster
