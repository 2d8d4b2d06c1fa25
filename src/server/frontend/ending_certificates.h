// Certificates that are about to expire: their renewal, and a list of them for the metrics. It is
// one list for all of a server's volumes, and any thread may use it.
#pragma once

#include "wire/net/connection.h"
#include "wire/net/tls.h"
#include "wire/protocol/requests.h"

namespace ahead::server {

// The answer to RenewCertificate. The connection would have been closed if its certificate had
// expired or been revoked.
Reply renew_certificate(const Tls& tls, const Connection& connection, uint64_t request);

// Its holder has just been heard from, or has been given a renewal.
void note_certificate(const Principal& holder);
// In Prometheus's format. It leaves out those that `tls` refuses as revoked.
std::string describe_ending_certificates(const Tls& tls);

}  // namespace ahead::server
