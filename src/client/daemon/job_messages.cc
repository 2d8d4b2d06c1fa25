#include "client/daemon/job_messages.h"

#include <algorithm>

#include "wire/protocol/steps.h"

namespace ahead::client {
namespace {

constexpr size_t kMostWaitingReasons = 64;
// Leases::withhold may add three PastReads for each mutation.
constexpr size_t kBytesAddedForMutation = 64;

// Decoded, a byte of anything else can take dozens.
size_t bytes_beside_steps(std::string_view message) {
  Decoder decode(message);
  uint64_t kind = 0;
  Batch head;
  std::string_view steps;
  decode(kind);
  if (kind == ToDaemon(std::in_place_type<Batch>).index())
    decode(head.stream, head.id, head.after, steps);
  return message.size() - steps.size();
}

void cut(std::string& text, size_t most) {
  text.resize(std::min(text.size(), most));
  text.shrink_to_fit();
}

bool vet(JobHello& hello) {
  cut(hello.folder, kMaxPath);
  cut(hello.command, kMaxPath);
  return true;
}

bool vet(JobReport& report) {
  report.waiting.resize(std::min(report.waiting.size(), kMostWaitingReasons));
  report.waiting.shrink_to_fit();
  for (WaitingProcesses& waiting : report.waiting) cut(waiting.reason, kMaxName);
  return true;
}

bool vet(const std::vector<PastRead>& reads) {
  const auto fits = [](const PastRead& read) { return read.name.size() <= kMaxName; };
  return reads.size() <= kMaxReadsPerReport && std::ranges::all_of(reads, fits);
}

bool vet(const Batch& batch) {
  const bool has_daemons_parts = !batch.guards.empty() || !batch.leases.empty() || batch.crossing ||
                                 !batch.doubted_groups.empty() || !batch.seen.empty();
  if (has_daemons_parts || batch.after >= batch.id || !vet(batch.leased_reads)) return false;
  if (batch.succession ? batch.succession->former_leases.size() > kMaxLeasesPerBatch
                       : !batch.leased_reads.empty())
    return false;
  size_t count = 0, bytes = batch.steps.size() + batch.known_versions.size() * sizeof(KnownVersion);
  StepReader reader(batch.steps);
  while (const Step* step = reader.next()) {
    const auto* mutation = std::get_if<Mutation>(step);
    const size_t longest_name = mutation ? std::max(mutation->name.size(), mutation->to_name.size())
                                         : std::get<Guess>(*step).name.size();
    if (++count > kMaxBatchSteps || longest_name > kMaxName) return false;
    if (mutation) bytes += kBytesAddedForMutation;
  }
  if (batch.known_versions.size() > 2 * count) return false;
  return !reader.malformed() && bytes <= kMaxMessageBytes - kMaxRequestBytes;
}

bool vet(Want& want) {
  if (want.rest.size() > kMaxPath) cut(want.rest, 0);  // it is a hint
  return want.kind <= Want::Kind::xattrs && want.name.size() <= kMaxName;
}

bool vet(const AskServers& ask) {
  if (const auto* report = std::get_if<ReportReads>(&ask.question)) return vet(report->reads);
  const auto* tree = std::get_if<FetchTree>(&ask.question);
  return tree ? !tree->folders.empty() && tree->folders.size() <= kTransferFoldersAtOnce
              : std::holds_alternative<ListQuotas>(ask.question) ||
                    std::holds_alternative<FenceStream>(ask.question);
}

bool vet(const GuardedFolder& folder) { return folder.place.size() < kMaxPath; }

bool vet(const AskWarnings& wish) {
  return std::ranges::all_of(wish.facts,
                             [](const Subject& fact) { return fact.name.size() <= kMaxName; });
}

bool vet(const OutdatedInodes& some) {
  return some.inos.size() + some.handles.size() + some.folders.size() <= kInodesKeptOpenAtOnce;
}

// Each volume that is named gets a link.
bool vet(const AskLink& ask) { return !ask.probed || uint32_t(*ask.probed) < kMaxVolumes; }

// Any numbers will do in these. A new kind of message does not compile until it has been thought
// of.
bool vet(const MoreInos&) { return true; }
bool vet(const AskStatus&) { return true; }
bool vet(const Warm&) { return true; }
bool vet(const AskLock&) { return true; }
bool vet(const OpenFiles&) { return true; }
bool vet(const Mark&) { return true; }

}  // namespace

std::optional<ToDaemon> decode_job_message(std::string_view bytes) {
  if (bytes_beside_steps(bytes) > kMaxRequestBytes) return std::nullopt;
  std::optional<ToDaemon> message = decode<ToDaemon>(bytes);
  if (message && std::visit([](auto& body) { return vet(body); }, *message)) return message;
  return std::nullopt;
}

bool changes_share(const Batch& batch) {
  for (StepReader reader(batch.steps); const Step* step = reader.next();) {
    const auto* mutation = std::get_if<Mutation>(step);
    if (mutation && mutation->verb != Verb::lock) return true;
  }
  return false;
}

}  // namespace ahead::client
