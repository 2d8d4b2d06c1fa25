#include "run/supervisor/rejoin.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <set>

#include "run/state/job.h"
#include "wire/protocol/steps.h"

namespace ahead::run {
namespace {

constexpr int kMillisecondsBetweenTries = 100;
constexpr size_t kInosPerMessage = 1000;

// The daemon listens before it mounts. It answers for this name by itself.
std::optional<MountEntry> live_mount(const MountEntry& former) {
  const auto mounts = list_mounts();
  struct stat status;
  if (!mounts || ::stat((former.point + "/" + kByInodeFolder).c_str(), &status) < 0)
    return std::nullopt;
  for (const MountEntry& one : *mounts) {
    if (one.point == former.point && one.device == status.st_dev &&
        one.client_folder == former.client_folder)
      return one;
  }
  return std::nullopt;
}

std::optional<VolumeId> volume_changed_by(const Batch& batch) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    if (const auto* mutation = std::get_if<Mutation>(step)) return volume_of(*mutation);
  }
  return std::nullopt;
}

template <class Answer>
Result<Answer> ask(Rejoined& joined, const ToDaemon& question) {
  AHEAD_TRY(joined.client.socket.send(question));
  for (;;) {
    Result<ToJob> message = joined.client.socket.receive();
    AHEAD_TRY(message);
    if (auto* answer = std::get_if<Answer>(&*message)) return std::move(*answer);
    joined.news.push_back(std::move(*message));
  }
}

Status settle_batches(const Parting& parting, Rejoined& joined) {
  std::set<VolumeId> unsettled;
  // The new stream can go on with that write only once the old one is fenced.
  if (parting.long_write != Ino::none) unsettled.insert(volume_of(parting.long_write));
  for (const auto& batch : parting.unanswered) {
    if (const std::optional<VolumeId> volume = volume_changed_by(*batch)) unsettled.insert(*volume);
  }
  uint64_t last_saved = 0;
  for (const VolumeId volume : unsettled) {
    const auto reply =
        ask<Reply>(joined, AskServers{FenceStream{root_of(volume), parting.welcome.stream}});
    AHEAD_TRY(reply);
    if (reply->error == EPROTONOSUPPORT)
      return Error{
          EIO, "the client daemon has stopped, and the servers are too old to say what was saved"};
    if (reply->error == EACCES)
      return Error{EIO,
                   "the client daemon has stopped, and the servers have forgotten what was saved"};
    if (reply->error) return Error{EAGAIN};
    last_saved = std::max(last_saved, reply->applied);
  }
  // One that changes nothing has passed if one that follows from it has.
  uint64_t followed = 0;
  for (size_t i = parting.unanswered.size(); i-- > 0;) {
    const Batch& batch = *parting.unanswered[i];
    const bool is_saved = batch.id <= last_saved && volume_changed_by(batch);
    if (!is_saved && batch.id != followed) continue;
    followed = batch.after;
    Result<Verdict> verdict = Verdict{batch.stream, batch.id, Verdict::Outcome::passed};
    if (is_saved) verdict = ask<Verdict>(joined, batch);
    AHEAD_TRY(verdict);
    if (verdict->outcome != Verdict::Outcome::passed)
      return Error{EIO, "the servers have forgotten a batch that they had saved"};
    joined.passed.insert(joined.passed.begin(), std::move(*verdict));
  }
  return {};
}

std::vector<Ino> inodes_in(const char* index) {
  using namespace layout;
  const Header& header = at<Header>(index, 0);
  for (;;) {
    const uint64_t generation = header.generation;
    std::vector<Ino> inos;
    for_each(index, header.roots[generation % 2].groups, [&](Ref group) {
      for (const Ref node : at<Group>(index, group).nodes) {
        if (node) inos.push_back(at<Node>(index, node).inode.ino);
      }
    });
    if (header.generation == generation) return inos;
  }
}

// Below a folder that cannot be listed, and for a removed file, the servers want a signed handle.
// The old daemon has gone, so its index stands still.
std::vector<KeptHandle> handles_lacked_by(const CacheView& cache) {
  using namespace layout;
  const auto* const index = reinterpret_cast<const char*>(kIndexAddress);
  const Header& header = at<Header>(index, 0);
  std::vector<KeptHandle> handles;
  for (const Ino ino : inodes_in(index)) {
    const Node* const node = find_node(index, header.roots[header.generation % 2], ino);
    if (!node || node->inode.signature == 0) continue;
    const Inode& seen = node->inode;
    if (Inode cached; !cache.find_inode(ino, cached) || cached.version < seen.version)
      handles.push_back(
          {{ino, seen.version, seen.signature}, seen.is_folder() ? seen.parent : node->home});
  }
  return handles;
}

// An older listing would have the job guess that its own working folder does not exist.
std::vector<InodeVersions> folders_older_in(const CacheView& cache, std::span<const Ino> cached) {
  using namespace layout;
  const auto* const index = reinterpret_cast<const char*>(kIndexAddress);
  const Header& header = at<Header>(index, 0);
  std::vector<InodeVersions> folders;
  for (const Ino ino : cached) {
    const Node* const seen = find_node(index, header.roots[header.generation % 2], ino);
    if (seen && seen->inode.is_folder() &&
        cache.listed_version(ino).value_or(0) < seen->inode.content_version)
      folders.push_back(InodeVersions::of(seen->inode));
  }
  return folders;
}

template <class T>
Status send_in_parts(Rejoined& joined, std::span<const T> rest,
                     std::vector<T> OutdatedInodes::*field) {
  while (!rest.empty()) {
    const auto some = rest.first(std::min(rest.size(), kInosPerMessage));
    OutdatedInodes message;
    (message.*field).assign(some.begin(), some.end());
    AHEAD_TRY(joined.client.socket.send(message));
    rest = rest.subspan(some.size());
  }
  return {};
}

// A killed daemon's successor starts from an older copy of the cache. But a read of an open file is
// no guess, and must not show the file as it was before the job's own saved write.
Status correct_cache(Rejoined& joined, bool is_new_daemon) {
  const Result<Fd> file = joined.client.socket.open_index();
  AHEAD_TRY(file);
  void* const index = ::mmap(nullptr, kIndexBytes, PROT_READ, MAP_SHARED, file->get(), 0);
  if (index == MAP_FAILED) return system_error("cannot map the client's cache");
  const CacheView before(reinterpret_cast<const void*>(kIndexAddress)), now(index);
  std::vector<Ino> inos = inodes_in(static_cast<const char*>(index));
  const auto folders = is_new_daemon ? folders_older_in(now, inos) : std::vector<InodeVersions>();
  std::erase_if(inos, [&](Ino ino) {
    Inode seen, cached;
    return !now.find_inode(ino, cached) ||
           (before.find_inode(ino, seen) && seen.version <= cached.version);
  });
  const auto handles = is_new_daemon ? handles_lacked_by(now) : std::vector<KeptHandle>();
  ::munmap(index, kIndexBytes);
  AHEAD_TRY(send_in_parts<KeptHandle>(joined, handles, &OutdatedInodes::handles));
  AHEAD_TRY(send_in_parts<InodeVersions>(joined, folders, &OutdatedInodes::folders));
  AHEAD_TRY(send_in_parts<Ino>(joined, inos, &OutdatedInodes::inos));
  AHEAD_TRY(ask<ClientStatus>(joined, AskStatus{}));  // by then it has dealt with those
  return {};
}

Result<Rejoined> try_to_rejoin(const Parting& parting) {
  const std::string& folder = parting.mount.client_folder;
  const std::optional<MountEntry> mount = live_mount(parting.mount);
  if (!mount) return Error{EAGAIN};
  auto socket = DaemonSocket::connect(folder);
  if (!socket) return Error{EAGAIN};
  JobHello hello = parting.hello;
  hello.former_stream = parting.welcome.stream;
  if (hello.first_stream == StreamId{}) hello.first_stream = parting.welcome.stream;
  Rejoined joined{.client = {.mount = *mount, .socket = std::move(*socket), .hello = hello}};
  AHEAD_TRY(assign(joined.client.welcome, ask<JobWelcome>(joined, hello)));
  const JobWelcome &before = parting.welcome, &now = joined.client.welcome;
  const bool is_same_daemon = now.segments_folder == before.segments_folder;
  if (is_same_daemon && !parting.is_fenced)
    return Error{EIO, "the client daemon has cut the job off"};
  const bool has_gone_back = now.has_gone_back && !(is_same_daemon && before.has_gone_back);
  if (now.cluster != before.cluster || now.user.uid != before.user.uid || has_gone_back)
    return Error{EIO, "the client daemon has come back with another share, user or history"};
  if (!parting.is_fenced) AHEAD_TRY(settle_batches(parting, joined));
  AHEAD_TRY(correct_cache(joined, now.segments_folder != before.segments_folder));
  if (!is_same_daemon)
    joined.former = std::make_unique<FormerDaemon>(before, parting.number_leases);
  // The daemon may have been replaced once more.
  if (!joined.client.attach_supervisor()) return Error{EAGAIN};
  const std::optional<MountEntry> still = live_mount(parting.mount);
  if (!still || still->device != mount->device) return Error{EAGAIN};
  return joined;
}

}  // namespace

Result<Rejoined> rejoin(const Parting& parting) {
  const std::string socket = parting.mount.client_folder + "/" + kSocketName;
  // A daemon leaves its socket's name behind, and the next removes it only for a moment.
  constexpr int kTriesWithoutSocket = 20;
  for (int missed = 0; missed < kTriesWithoutSocket;
       ::poll(nullptr, 0, kMillisecondsBetweenTries)) {
    Result<Rejoined> joined = try_to_rejoin(parting);
    if (joined || (joined.error().code != EAGAIN && !DaemonSocket::has_gone(joined.error())))
      return joined;
    missed = ::access(socket.c_str(), F_OK) < 0 && errno == ENOENT ? missed + 1 : 0;
  }
  return Error{EIO, "the client daemon has stopped, and its socket has been removed"};
}

}  // namespace ahead::run
