#include "server/cluster/incarnation_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/durable.h"
#include "base/fd.h"
#include "server/cluster/checksum.h"

namespace ahead::server::cluster {
namespace {

struct Remembered {
  ServerId id = 0;
  bool trusted = false;
  uint64_t mark = 0;
  std::vector<Sighting> sightings;
  Membership membership;
  Birth birth;
  FoundingId founding_id{};
  bool has_no_past = false;

  AHEAD_FIELDS(id, trusted, mark, sightings, membership, birth)
  AHEAD_ADDED_FIELDS(founding_id, has_no_past)
};

}  // namespace

Result<Birth> birth_of(const std::string& path) {
  const auto birth = file_birth(path);
  AHEAD_TRY(birth);
  return Birth{birth->inode, birth->time};
}

Result<std::string> IncarnationFile::recall(const std::string& path, Report& self) {
  self.has_no_past = true;
  const auto bytes = read_file(path);
  if (!bytes && bytes.error().code == ENOENT) return std::string("its disk is empty");
  AHEAD_TRY(bytes);
  const auto remembered = decode_checksummed<Remembered>(*bytes, path);
  if (!remembered && remembered.error().code == EIO) return remembered.error().message;
  AHEAD_TRY(remembered);
  if (remembered->id != self.id) {
    return Error{EINVAL, concat(path, " is server ", remembered->id, "'s, not ", self.id, "'s")};
  }
  self.founding_id = remembered->founding_id;
  self.has_no_past = remembered->has_no_past;
  self.mark = remembered->mark;
  self.sightings = remembered->sightings;
  if (remembered->membership.version > 0) self.membership = remembered->membership;

  const auto birth = birth_of(path);
  AHEAD_TRY(birth);
  if (*birth != remembered->birth) return std::string("its disk is a copy");
  if (!remembered->trusted) return std::string("its disk was empty or old");
  self.trusted = true;
  return std::string();
}

Status IncarnationFile::trust() {
  std::lock_guard lock(mutex_);
  rising_ = true;
  return save(true, true);
}

Status IncarnationFile::distrust() {
  std::lock_guard lock(mutex_);
  rising_ = false;
  return save(false, false);
}

Status IncarnationFile::refresh(Position heads) {
  std::lock_guard lock(mutex_);
  const Report self = peers_.view().self;
  const bool grown = std::exchange(marked_heads_, heads) != heads;
  return save(self.trusted, rising_ && grown);
}

Status IncarnationFile::save(bool trusted, bool raise) {
  const PeerView view = peers_.view();
  Remembered now{view.self.id, trusted, view.self.mark, view.self.sightings, view.membership()};
  now.founding_id = view.self.founding_id;
  now.has_no_past = view.self.has_no_past;
  if (raise) {
    for (const Report& peer : view.heard) now.mark = std::max(now.mark, peer.mark_of(now.id));
    now.mark++;
  }
  const std::string contents = encode(now);
  if (contents == saved_) return {};

  const std::string draft = path_ + ".new";  // which replace_file will fill
  ::unlink(draft.c_str());
  AHEAD_TRY(open_file(draft, O_WRONLY | O_CREAT));
  const auto birth = birth_of(draft);
  AHEAD_TRY(birth);
  now.birth = *birth;
  AHEAD_TRY(replace_file(path_, encode_checksummed(now)));
  saved_ = contents;
  // Only now, or a crash would look like a rollback.
  peers_.publish([&](Report& self) { self.trusted = trusted, self.mark = now.mark; });
  return {};
}

}  // namespace ahead::server::cluster
