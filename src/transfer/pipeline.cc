#include "transfer/pipeline.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <chrono>

#include "base/clock.h"
#include "cache/layout.h"
#include "transfer/tree.h"

namespace ahead {

Result<std::unique_ptr<Pipeline>> Pipeline::open(const std::string& client_folder, JobHello hello) {
  Result<DaemonSocket> socket = DaemonSocket::connect(client_folder);
  AHEAD_TRY(socket);
  std::unique_ptr<Pipeline> pipeline(new Pipeline(std::move(*socket)));
  pipeline->send(std::move(hello));
  AHEAD_TRY(pipeline->receive_until([&] { return pipeline->inos_.count > 0; }));
  const Result<Fd> index = open_file(pipeline->welcome_.index_path, O_RDONLY);
  AHEAD_TRY(index);
  void* mapped = mmap(nullptr, kIndexBytes, PROT_READ, MAP_SHARED, index->get(), 0);
  if (mapped == MAP_FAILED) return system_error("cannot map the client's cache");
  pipeline->index_ = mapped;
  return pipeline;
}

Pipeline::~Pipeline() {
  if (index_) munmap(index_, kIndexBytes);
}

std::optional<std::string> Pipeline::chunk(const Hash& hash) {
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

uint64_t Pipeline::ask(Want want) {
  want.id = ++last_ticket_;
  tickets_[want.id];
  send(std::move(want));
  return last_ticket_;
}

Status Pipeline::await(uint64_t ticket) {
  AHEAD_TRY(receive_until([&] { return tickets_.at(ticket).has_value(); }));
  const int error = *tickets_.extract(ticket).mapped();
  return error == 0 ? Status() : Error{error, strerror(error)};
}

Result<Ino> Pipeline::new_ino() {
  if (inos_.count == 0) send(MoreInos{});
  AHEAD_TRY(receive_until([&] { return inos_.count > 0; }));
  inos_.count--;
  return Ino{inos_.first++};
}

Status Pipeline::add(Mutation mutation, const std::string& path) {
  mutation.time = wall_time().count() + welcome_.clock_offset;
  steps_.add(mutation);
  paths_.push_back(path);
  if (steps_.size() >= kBatchTargetBytes) send_batch();
  return receive_until([&] { return sent_bytes_ < kTransferWindowBytes; });
}

Status Pipeline::save() {
  if (steps_.count() > 0) send_batch();
  return receive_until([&] { return sent_.empty(); });
}

void Pipeline::send(const ToDaemon& message) {
  if (broken_) broken_ = socket_.send(message);
}

void Pipeline::send_batch() {
  const uint64_t after = sent_.empty() ? 0 : last_batch_;
  sent_bytes_ += steps_.size();
  sent_.push_back({steps_.size(), std::exchange(paths_, {})});
  send(Batch{welcome_.stream, ++last_batch_, after, std::exchange(steps_, {}).finish()});
}

void Pipeline::on_verdict(const Verdict& verdict) {
  for (const Objection& objection : verdict.objections) {
    broken_ = Error{kTransferBroken,
                    sent_.front().paths.at(objection.step) + ": " + strerror(objection.error)};
  }
  if (broken_ && verdict.outcome != Verdict::Outcome::passed) {
    broken_ = Error{kTransferBroken, "the server refused a batch"};
  }
  sent_bytes_ -= sent_.front().bytes;
  sent_.pop_front();
}

Status Pipeline::receive_until(const std::function<bool()>& done) {
  while (broken_ && !done()) {
    const Result<ToJob> message = socket_.receive();
    if (!message) return broken_ = message.error();
    if (const auto* welcome = std::get_if<JobWelcome>(&*message)) welcome_ = *welcome;
    if (const auto* inos = std::get_if<InoRange>(&*message)) inos_ = *inos;
    if (const auto* verdict = std::get_if<Verdict>(&*message)) on_verdict(*verdict);
    if (const auto* supplied = std::get_if<Supplied>(&*message)) {
      if (tickets_.contains(supplied->id)) tickets_[supplied->id] = supplied->error;
    }
    if (const auto* link = std::get_if<LinkReport>(&*message); link && !link->trouble.empty()) {
      fprintf(stderr, "\nwaiting for the servers: %s\n", link->trouble.c_str());
    }
  }
  return broken_;
}

}  // namespace ahead
