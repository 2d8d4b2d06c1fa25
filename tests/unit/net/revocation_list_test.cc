#include <gtest/gtest.h>

#include "wire/trust/authority.h"
#include "wire/trust/x509.h"

namespace ahead {
namespace {

// etcd 3.6 refuses every connection if it cannot parse the list, and parses no other kind.
TEST(RevocationList, IsOfVersion2AndInDer) {
  const Credentials server = *Authority::create().issue_server(1, {});
  for (const auto& revoked : {std::vector<Serial>{}, {Serial{2}, Serial{5}}}) {
    const std::string bytes = *server.revocation_list(revoked);
    const auto* next = reinterpret_cast<const unsigned char*>(bytes.data());
    const RevocationList list(d2i_X509_CRL(nullptr, &next, std::ssize(bytes)));
    ASSERT_TRUE(list);
    EXPECT_EQ(X509_CRL_get_version(list.get()), X509_CRL_VERSION_2);
    EXPECT_EQ(std::max(0, sk_X509_REVOKED_num(X509_CRL_get_REVOKED(list.get()))), revoked.size());
  }
}

}  // namespace
}  // namespace ahead
