#include "server/frontend/ending_certificates.h"

#include <atomic>
#include <map>

#include "base/clock.h"
#include "base/log.h"
#include "base/mutex.h"
#include "server/frontend/auditing.h"
#include "wire/trust/renewal.h"

namespace ahead::server {
namespace {

constexpr Time kDay = 86'400 * kSecond;
// The second covers a weekly backup. After it, the holder has left or has other credentials.
constexpr Time kListedBeforeEnd = 60 * kDay, kListedAfterUse = 8 * kDay;

struct Used {
  Principal holder;
  Time at = 0;
};

struct List {
  Mutex mutex;
  std::map<Serial, Used> all AHEAD_GUARDED_BY(mutex);
  std::atomic<bool> is_empty = true;
};

List& list() {
  static List& one = *new List;  // connections outlive the static objects
  return one;
}

}  // namespace

Reply renew_certificate(const Tls& tls, const Connection& connection, uint64_t request) {
  Principal holder = connection.peer();
  auto renewal = tls.renew(holder);
  if (!renewal) return {.id = request, .error = renewal.error().code};
  audit(connection, AuditEvent::connection, "has its certificate renewed");
  holder.expires = (wall_time() + kRenewalLifetime).count();
  note_certificate(holder);
  return {.id = request, .certificate_renewal = std::move(*renewal)};
}

void note_certificate(const Principal& holder) {
  const Time now = wall_time().count();
  const bool is_ending = holder.expires - now < kListedBeforeEnd;
  List& ending = list();
  if (!is_ending && ending.is_empty) return;
  const MutexLock lock(ending.mutex);
  // One that has been renewed stays for a while with its new end, which overrules what a server
  // that has not seen the renewal says.
  if (!is_ending && !ending.all.contains(holder.serial)) return;
  Used& used = ending.all[holder.serial];
  if (holder.expires > used.holder.expires) used.holder = holder;
  if (is_ending) used.at = now;
  ending.is_empty = false;
}

std::string describe_ending_certificates(const Tls& tls) {
  std::string text =
      "# HELP ahead_certificate_end_seconds When the server's certificate expires, and each other "
      "in use that does within 60 days.\n# TYPE ahead_certificate_end_seconds gauge\n";
  const auto add = [&](const Principal& holder) {
    text += concat("ahead_certificate_end_seconds{serial=\"", static_cast<uint64_t>(holder.serial),
                   "\"} ", holder.expires / kSecond, "\n");
  };
  add(tls.self());
  List& ending = list();
  const MutexLock lock(ending.mutex);
  std::erase_if(ending.all, [&](const auto& one) {
    // A host's certificate is still in use when one of its users is revoked.
    Principal holder = one.second.holder;
    holder.host.reset();
    return one.second.at < wall_time().count() - kListedAfterUse || tls.is_revoked(holder);
  });
  ending.is_empty = ending.all.empty();
  for (const auto& [serial, used] : ending.all) {
    if (serial != tls.self().serial) add(used.holder);
  }
  return text;
}

}  // namespace ahead::server
