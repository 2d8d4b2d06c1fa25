// Every type that is decoded from a socket. The first byte chooses which.
#include "client/office/messages.h"
#include "server/cluster/peers/messages.h"
#include "server/store/entry.h"
#include "wire/content/deduplicate.h"
#include "wire/net/address.h"
#include "wire/protocol/local.h"
#include "wire/protocol/messages.h"
#include "wire/protocol/steps.h"
#include "wire/protocol/xattrs.h"
#include "wire/trust/identity.h"

namespace ahead::server {
namespace {

template <class T>
void message(std::string_view bytes) {
  const auto decoded = decode<T>(bytes);
  if (!decoded) return;
  const std::string encoded = encode(*decoded);
  const auto again = decode<T>(encoded);
  AHEAD_CHECK(again && encode(*again) == encoded);
}

std::string rewritten(std::string_view steps) {
  StepWriter writer;
  for (StepReader reader(steps); const auto step = reader.next();) {
    std::visit([&](const auto& one) { writer.add(one); }, *step);
  }
  return std::move(writer).finish();
}

void steps(std::string_view bytes) {
  const std::string once = rewritten(bytes);
  AHEAD_CHECK(rewritten(once) == once);
}

void deduplicated_batch(std::string_view bytes) {
  const auto deduplicated = decode<DeduplicatedBatch>(bytes);
  if (deduplicated)
    restore_duplicates(*deduplicated,
                       [](const Omission&) { return std::string(kLeastOmittedBytes, 'x'); });
}

void log_entry(std::string_view bytes) { std::ignore = Entry::parse(bytes); }

void address(std::string_view text) {
  if (const auto parsed = Address::parse(text)) AHEAD_CHECK(Address::parse(parsed->text()));
}

void identity(std::string_view text) {
  const auto user = parse_identity(text);
  if (user) AHEAD_CHECK(encode(*parse_identity(format_identity(*user))) == encode(*user));
}

constexpr void (*kDecoders[])(std::string_view) = {
    message<ToServer>,
    message<ToClient>,
    message<ToDaemon>,
    message<ToJob>,
    message<Xattrs>,
    message<Facts>,
    message<client::office::ToOffice>,
    message<client::office::Got>,
    deduplicated_batch,
    message<cluster::PeerCall>,
    message<cluster::PeerReply>,
    message<cluster::Report>,
    message<cluster::Membership>,
    message<cluster::Snapshot>,
    steps,
    log_entry,
    address,
    identity,
};

}  // namespace
}  // namespace ahead::server

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, size_t size) {
  using ahead::server::kDecoders;
  if (size == 0) return 0;
  kDecoders[static_cast<uint8_t>(bytes[0]) % std::size(kDecoders)]({bytes + 1, size - 1});
  return 0;
}
