#include "client/daemon/certificate_renewal.h"

#include "base/durable.h"
#include "base/log.h"
#include "base/units.h"
#include "wire/trust/renewal.h"

namespace ahead::client {

void CertificateRenewal::keep_renewing() {
  timer_.expires_after(std::chrono::hours(1));
  timer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled && !engine_.stopped()) keep_renewing();
  });
  const auto credentials = Credentials::load(folder_);
  const auto holder = credentials ? credentials->holder() : credentials.error();
  if (!holder || !is_due_for_renewal(*holder) || engine_.link().version() < kRenewalsVersion)
    return;
  engine_.fetcher().fetch({RenewCertificate{}}, [this](Fetcher::Outcome& outcome) {
    if (engine_.stopped()) return;
    const Status saved = outcome.error ? Status(engine_.explain(outcome.error))
                                       : save(std::move(outcome.last.certificate_renewal));
    if (!saved) log_warning("the certificate has not been renewed: ", saved.error().message);
  });
}

// The folder may have got other credentials since the connection was made.
Status CertificateRenewal::save(std::string renewal) const {
  auto credentials = Credentials::load(folder_);
  AHEAD_TRY(credentials);
  credentials->renewal = std::move(renewal);
  const auto holder = credentials->holder();
  AHEAD_TRY(holder);
  if (is_due_for_renewal(*holder)) return Error{ESTALE, "it is not the one that is in use"};
  AHEAD_TRY(replace_file(folder_ + "/" + Credentials::kRenewalFile, credentials->renewal));
  log_info("the certificate has been renewed until ", format_date(holder->expires));
  return {};
}

}  // namespace ahead::client
