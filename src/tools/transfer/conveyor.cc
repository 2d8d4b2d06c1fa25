#include "tools/transfer/conveyor.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <chrono>
#include <filesystem>

#include "base/clock.h"
#include "base/log.h"
#include "tools/transfer/tree.h"
#include "wire/local/cache_layout.h"
#include "wire/local/mount_table.h"

namespace ahead::tools {

Result<PlaceOnShare> find_on_share(const std::string& path) {
  // On the mount, realpath() would take a round trip for each folder on the way.
  const Result<Fd> file = open_file(path, O_PATH);
  AHEAD_TRY(file);
  std::error_code error;
  const std::string real =
      std::filesystem::read_symlink(concat("/proc/self/fd/", file->get()), error);
  if (error) return system_error(path, error);
  struct statx status {};
  if (::statx(file->get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return system_error(path);
  // The path does not tell, since a tmpfs can be mounted inside the share, and has inodes of its
  // own.
  auto mounts = list_mounts();
  AHEAD_TRY(mounts);
  std::erase_if(*mounts, [&](const MountEntry& mount) {
    return mount.device != makedev(status.stx_dev_major, status.stx_dev_minor) ||
           !is_within(real, mount.point);
  });
  if (mounts->empty()) return Error{EXDEV, real + " is not on an AheadFS mount"};
  const MountEntry& mount = mounts->back();
  return PlaceOnShare{mount.client_folder, mount.point, real, Ino{status.stx_ino}};
}

Result<std::unique_ptr<Conveyor>> Conveyor::open(const std::string& client_folder, JobHello hello) {
  Result<DaemonSocket> socket = DaemonSocket::connect(client_folder);
  AHEAD_TRY(socket);
  std::unique_ptr<Conveyor> conveyor(new Conveyor(std::move(*socket)));
  conveyor->send(std::move(hello));
  AHEAD_TRY(conveyor->receive_until([&] { return conveyor->inos_.count > 0; }));
  const Result<Fd> index = conveyor->socket_.open_index();
  AHEAD_TRY(index);
  void* mapped = mmap(nullptr, kIndexBytes, PROT_READ, MAP_SHARED, index->get(), 0);
  if (mapped == MAP_FAILED) return system_error("cannot map the client's cache");
  conveyor->index_ = mapped;
  return conveyor;
}

Conveyor::~Conveyor() {
  if (index_) munmap(index_, kIndexBytes);
}

std::optional<std::string> Conveyor::chunk(const Hash& hash) {
  const std::optional<ChunkPlace> place = cache().find_chunk(hash, Ino::none);
  if (!place) return std::nullopt;
  const Result<Fd> segment =
      open_file(welcome_.segments_folder + "/" + std::to_string(place->segment), O_RDONLY);
  std::string bytes(place->length, '\0');
  if (!segment ||
      pread(segment->get(), bytes.data(), bytes.size(), place->offset) != place->length) {
    return std::nullopt;
  }
  return bytes;
}

uint64_t Conveyor::ask(Want want) {
  want.id = ++last_ticket_;
  tickets_[want.id];
  send(std::move(want));
  return last_ticket_;
}

Status Conveyor::await(uint64_t ticket) {
  AHEAD_TRY(receive_until([&] { return tickets_.at(ticket).has_value(); }));
  const int error = *tickets_.extract(ticket).mapped();
  return error == 0 ? Status() : Error{error, strerror(error)};
}

Result<std::map<Ino, Error>> Conveyor::refresh(std::span<const Ino> inos) {
  std::map<Ino, Error> refused;
  std::vector<uint64_t> tickets;
  for (size_t next = 0; next < inos.size(); next++) {
    while (tickets.size() < std::min(inos.size(), next + kTransferFoldersAtOnce))
      tickets.push_back(
          ask({.kind = Want::Kind::inode, .fresh = true, .ino = inos[tickets.size()]}));
    if (const Status supplied = await(tickets[next]); !supplied)
      refused.emplace(inos[next], supplied.error());
    AHEAD_TRY(broken_);
  }
  return refused;
}

Status Conveyor::ask_servers(Request::Question question, std::function<void(Reply)> take) {
  std::optional<int> outcome;
  take_reply_ = [&](Reply reply) {
    if (!reply.more) outcome = reply.error;
    take(std::move(reply));
  };
  send(AskServers{std::move(question)});
  const Status answered = receive_until([&] { return outcome.has_value(); });
  take_reply_ = {};
  AHEAD_TRY(answered);
  const int error = outcome.value_or(EIO);
  if (error == EIO) return Error{EIO, "the servers do not answer"};
  return error == 0 ? Status() : Error{error, strerror(error)};
}

Status Conveyor::report_read_of_tree(Ino top) {
  const PastRead read{top, std::string(ReportReads::kWholeTree), ReportReads::kNow};
  return ask_servers(ReportReads{{read}}, [](const Reply&) {});
}

Result<Ino> Conveyor::new_ino(Ino folder) {
  while (inos_.count == 0 || !fits_in(volume_of(folder), inos_.first)) {
    inos_ = {};
    send(MoreInos{});
    AHEAD_TRY(receive_until([&] { return inos_.count > 0; }));
  }
  inos_.count--;
  return in_volume(volume_of(folder), inos_.first++);
}

Status Conveyor::add(Mutation mutation, const std::string& path, const Inode& file,
                     std::span<const Guess> conditions) {
  mutation.time = wall_time().count() + welcome_.clock_offset;
  // A batch changes one volume.
  if (std::exchange(volume_, volume_of(mutation)) != volume_of(mutation) && steps_.count() > 0)
    send_batch();
  for (const Guess& condition : conditions) {
    if (!conditions_.emplace(condition.aspect, condition.ino, condition.value).second) continue;
    steps_.add(condition);
    paths_.push_back(path);
    cost_.charge(kWorkPerStep + 2 * kWorkPerMiss);
  }
  steps_.add(mutation);
  paths_.push_back(path);
  cost_.add_for(file, mutation);
  if (steps_.size() >= kBatchTargetBytes || cost_.is_full()) send_batch();
  return receive_until([&] { return sent_bytes_ < kTransferWindowBytes; });
}

Status Conveyor::save() {
  if (steps_.count() > 0) send_batch();
  return receive_until([&] { return sent_.empty(); });
}

void Conveyor::send(const ToDaemon& message) {
  if (broken_) broken_ = socket_.send(message, [this] { return receive_one(); });
}

Status Conveyor::receive_one() {
  Result<ToJob> message = socket_.receive();
  AHEAD_TRY(message);
  received_.push_back(std::move(*message));
  return {};
}

void Conveyor::send_batch() {
  const uint64_t after = sent_.empty() ? 0 : last_batch_;
  cost_.begin_next_batch();
  conditions_.clear();
  sent_bytes_ += steps_.size();
  sent_.push_back({steps_.size(), std::exchange(paths_, {})});
  send(Batch{welcome_.stream, ++last_batch_, after, std::exchange(steps_, {}).finish()});
}

void Conveyor::on_verdict(const Verdict& verdict) {
  if (hear_) std::ranges::for_each(verdict.inodes, std::ref(hear_));
  for (const Conflict& conflict : verdict.conflicts) {
    refusal_ = conflict.error;
    const char* const why = conflict.error
                                ? strerror(conflict.error)
                                : "it was changed, or its folder was moved or removed meanwhile";
    broken_ = Error{kTransferBroken, sent_.front().paths.at(conflict.step) + ": " + why};
  }
  if (broken_ && verdict.outcome != Verdict::Outcome::passed) {
    broken_ = Error{kTransferBroken, "the server refused a batch"};
  }
  sent_bytes_ -= sent_.front().bytes;
  sent_.pop_front();
}

Status Conveyor::receive_until(const std::function<bool()>& done) {
  while (broken_ && !done()) {
    if (received_.empty() && !(broken_ = receive_one())) break;
    ToJob message = std::move(received_.front());
    received_.pop_front();
    if (const auto* welcome = std::get_if<JobWelcome>(&message)) welcome_ = *welcome;
    if (const auto* inos = std::get_if<InoRange>(&message)) inos_ = *inos;
    if (const auto* verdict = std::get_if<Verdict>(&message)) on_verdict(*verdict);
    if (auto* reply = std::get_if<Reply>(&message); reply && take_reply_)
      take_reply_(std::move(*reply));
    if (const auto* supplied = std::get_if<Supplied>(&message)) {
      if (tickets_.contains(supplied->id)) tickets_[supplied->id] = supplied->error;
    }
    if (const auto* link = std::get_if<LinkReport>(&message); link && !link->trouble.empty()) {
      fprintf(stderr, "\nwaiting for the servers: %s\n", link->trouble.c_str());
    }
  }
  return broken_;
}

}  // namespace ahead::tools
