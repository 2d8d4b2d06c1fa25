#include "wire/trust/authority.h"

#include <arpa/inet.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "base/durable.h"
#include "base/fd.h"
#include "base/log.h"
#include "wire/trust/identity.h"
#include "wire/trust/renewal.h"

namespace ahead::inline wire {
namespace {

using std::chrono::days;
using Signer = Authority::Signer;

constexpr days kAuthorityLifetime(20 * 365), kServerLifetime(10 * 365);
constexpr int kBackdatedDays = 1;  // for machines whose clocks are slow

uint64_t random_serial() {
  uint64_t bits = 0;
  AHEAD_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&bits), sizeof bits) == 1);
  return bits >> 2 | uint64_t{1} << 62;
}

struct Extension {
  int id;
  std::string value;
};

struct Request {
  std::string name;
  std::string description;
  days lifetime;
  std::vector<Extension> extensions;
  uint64_t serial = random_serial();
  Generation generation = 0;
  bool is_in_directory = false;
};

bool add_field(X509_NAME* subject, int id, const std::string& text) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(text.c_str());
  return X509_NAME_add_entry_by_NID(subject, id, MBSTRING_UTF8, bytes, -1, -1, 0) == 1;
}

Result<Certificate> draft(const Request& request, const PrivateKey& key) {
  Certificate certificate(X509_new());
  X509* x = certificate.get();
  X509_set_version(x, X509_VERSION_3);
  X509_set_pubkey(x, key.get());
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(x), request.serial);
  X509_time_adj_ex(X509_getm_notBefore(x), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(x), static_cast<int>(request.lifetime.count()), 0, nullptr);
  if (!add_field(X509_get_subject_name(x), NID_commonName, request.name) ||
      !add_field(X509_get_subject_name(x), NID_description, request.description) ||
      (request.is_in_directory &&
       !add_field(X509_get_subject_name(x), NID_organizationalUnitName, kDirectoryUnit)) ||
      (request.generation > 0 &&
       !add_field(X509_get_subject_name(x), NID_generationQualifier, concat(request.generation)))) {
    return openssl_error(EINVAL, "the name '" + request.name + "' cannot be used");
  }
  for (const auto& [id, value] : request.extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, id, value.c_str()));
    if (!extension) return openssl_error(EINVAL, value);
    X509_add_ext(x, extension.get(), -1);
  }
  return certificate;
}

PrivateKey new_key() { return PrivateKey(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")); }

void sign(const Certificate& certificate, const Certificate& issuer, const PrivateKey& issuer_key) {
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get()));
  AHEAD_CHECK(X509_sign(certificate.get(), issuer_key.get(), EVP_sha256()) > 0);
}

Signer self_signed(const std::string& name, const std::string& cluster) {
  const PrivateKey key = new_key();
  auto certificate = draft({.name = name,
                            .description = cluster,
                            .lifetime = kAuthorityLifetime,
                            .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                           {NID_key_usage, "critical,keyCertSign"}}},
                           key);
  sign(*certificate, *certificate, key);
  return {.certificate = to_pem(*certificate), .key = to_pem(key)};
}

// Completes `credentials` with a new key, and a certificate for it from `signer`.
Result<Credentials> issue(Credentials credentials, const Signer& signer, Request request) {
  auto issuer = parse_certificate(signer.certificate);
  AHEAD_TRY(issuer);
  auto issuer_key = parse_key(signer.key);
  AHEAD_TRY(issuer_key);
  request.extensions.push_back({NID_basic_constraints, "critical,CA:FALSE"});
  request.extensions.push_back({NID_key_usage, "critical,digitalSignature"});
  const PrivateKey key = new_key();
  auto certificate = draft(request, key);
  AHEAD_TRY(certificate);
  sign(*certificate, *issuer, *issuer_key);
  credentials.certificate = to_pem(*certificate);
  credentials.key = to_pem(key);
  return credentials;
}

bool is_ip_address(const std::string& host) {
  in6_addr parsed{};
  return ::inet_pton(AF_INET, host.c_str(), &parsed) ||
         ::inet_pton(AF_INET6, host.c_str(), &parsed);
}

Result<Signer> load_signer(const std::string& stem) {
  auto certificate = read_file(stem + ".pem");
  AHEAD_TRY(certificate);
  auto key = read_file(stem + ".key");
  AHEAD_TRY(key);
  return Signer{.certificate = *certificate, .key = *key};
}

Status save_signer(const Signer& signer, const std::string& stem) {
  if (::access((stem + ".key").c_str(), F_OK) == 0) {
    return Error{EEXIST, stem + ".key exists: a second authority would lock everybody out"};
  }
  AHEAD_TRY(replace_file(stem + ".pem", signer.certificate));
  return replace_file(stem + ".key", signer.key);
}

// For the servers' logs. Whoever holds the authority's key can claim any name, so it tells apart
// honest administrators only.
std::string administrator_name() {
  constexpr size_t kLongestCommonName = 64;
  const char* const behind_sudo = std::getenv("SUDO_USER");
  const passwd* const entry = ::getpwuid(::getuid());
  char host[HOST_NAME_MAX + 1] = {};
  ::gethostname(host, sizeof host - 1);
  const std::string user = behind_sudo ? behind_sudo
                           : entry     ? entry->pw_name
                                       : std::to_string(::getuid());
  std::string name = ("administrator " + user + "@" + host).substr(0, kLongestCommonName);
  std::ranges::replace_if(
      name, [](unsigned char c) { return c < ' ' || c > '~'; }, '?');
  return name;
}

std::string start_of_writ(uint64_t share) { return concat("share ", std::hex, share, " site "); }

}  // namespace

constexpr std::string_view kDirectorySuffix = "+directory";

Result<Grant> Grant::parse(std::string_view text) {
  if (const auto policy = HostPolicy::parse(text)) return Grant{.host = *policy};
  if (text == kBackupDescription) return Grant{.user = kNobody, .backs_up = true};
  if (text == kStandbyDescription) return Grant{.user = kNobody, .backs_up = true, .follows = true};
  Grant grant{.is_in_directory = text.ends_with(kDirectorySuffix)};
  if (grant.is_in_directory) text.remove_suffix(kDirectorySuffix.size());
  AHEAD_TRY(assign(grant.user, parse_identity(text)));
  return grant;
}

std::string Grant::format() const {
  if (host) return host->format();
  if (backs_up) return follows ? kStandbyDescription : kBackupDescription;
  return concat(format_identity(user), is_in_directory ? kDirectorySuffix : "");
}

Authority Authority::create() {
  const std::string cluster = concat("cluster ", std::hex, random_serial());
  Authority authority;
  authority.servers_ = self_signed(kServersAuthorityName, cluster);
  authority.users_ = self_signed(kUsersAuthorityName, cluster);
  return authority;
}

Result<Authority> Authority::load(const std::string& folder) {
  auto servers = load_signer(folder + "/servers-ca");
  AHEAD_TRY(servers);
  auto users = load_signer(folder + "/users-ca");
  AHEAD_TRY(users);
  Authority authority;
  authority.servers_ = *servers;
  authority.users_ = *users;
  return authority;
}

Status Authority::save(const std::string& folder) const {
  AHEAD_TRY(make_folder(folder));
  AHEAD_TRY(save_signer(servers_, folder + "/servers-ca"));
  return save_signer(users_, folder + "/users-ca");
}

Result<Credentials> Authority::issue_server(uint32_t number,
                                            const std::vector<std::string>& hosts) const {
  std::string names = "DNS:localhost,IP:127.0.0.1";
  for (const std::string& host : hosts) names += (is_ip_address(host) ? ",IP:" : ",DNS:") + host;
  return issue(
      {servers_.certificate, users_.certificate}, servers_,
      {.name = concat("server-", number),
       .description = "server",
       .lifetime = kServerLifetime,
       .extensions = {{NID_ext_key_usage, "serverAuth,clientAuth"}, {NID_subject_alt_name, names}},
       .serial = number});
}

Result<Credentials> Authority::issue_listener(uint32_t number) const {
  return issue({servers_.certificate, users_.certificate}, servers_,
               {.name = concat("standby-", number),
                .description = "server",
                .lifetime = kServerLifetime,
                .extensions = {{NID_ext_key_usage, "serverAuth"}}});
}

// Its key is thrown away, so nobody can connect with it.
Result<std::string> Authority::issue_writ(uint64_t share, uint32_t site) const {
  const auto writ = issue({}, servers_,
                          {.name = concat(start_of_writ(share), site),
                           .description = "writ",
                           .lifetime = kAuthorityLifetime});
  AHEAD_TRY(writ);
  return writ->certificate;
}

Result<uint32_t> site_of_writ(Credentials own, const std::string& writ, uint64_t share) {
  own.certificate = writ;
  const auto holder = own.holder();
  const std::string start = start_of_writ(share);
  if (!holder || !holder->is_server() || !holder->name.starts_with(start))
    return Error{EACCES, "that is no writ for this share"};
  return static_cast<uint32_t>(std::strtoul(holder->name.c_str() + start.size(), nullptr, 10));
}

Result<Credentials> Authority::issue_administrator() const {
  return issue({servers_.certificate, users_.certificate}, servers_,
               {.name = administrator_name(),
                .description = "server",
                .lifetime = kServerLifetime,
                .extensions = {{NID_ext_key_usage, "clientAuth"}}});
}

Result<Credentials> Authority::issue_user(const std::string& name, const Grant& grant,
                                          days lifetime, Generation generation) const {
  return issue(
      {servers_.certificate, users_.certificate}, users_,
      {.name = name,
       .description = grant.host || grant.backs_up ? grant.format() : format_identity(grant.user),
       .lifetime = lifetime,
       .extensions = {{NID_ext_key_usage, "clientAuth"}},
       .generation = generation,
       .is_in_directory = grant.is_in_directory});
}

// Its key is thrown away, so nobody can connect with it.
Result<std::string> issue_renewal(const Credentials& server, const Principal& holder) {
  if (!is_due_for_renewal(holder)) return Error{EALREADY, "no renewal is due"};
  const auto renewal = issue({}, {server.certificate, server.key},
                             {.name = name_of_renewal(holder.serial),
                              .description = "renewal",
                              .lifetime = kRenewalLifetime});
  AHEAD_TRY(renewal);
  return renewal->certificate + server.certificate;
}

Result<Credentials> issue_proxy(const Credentials& host, const Identity& user) {
  auto issuer = parse_certificate(host.certificate);
  AHEAD_TRY(issuer);
  auto issuer_key = parse_key(host.key);
  AHEAD_TRY(issuer_key);
  const PrivateKey key = new_key();
  auto proxy = draft({.name = "proxy",
                      .description = "proxy",
                      .extensions = {{NID_key_usage, "critical,digitalSignature"},
                                     {NID_ext_key_usage, "clientAuth"}}},
                     key);
  AHEAD_TRY(proxy);
  X509* const x = proxy->get();
  // It is worth nothing once its issuer has expired, which a renewal may put off.
  X509_time_adj_ex(X509_getm_notAfter(x), kAuthorityLifetime.count(), 0, nullptr);
  // RFC 3820 wants the issuer's subject, and one common name more. With its type given, that is
  // not held to 64 characters.
  X509_set_subject_name(x, X509_get_subject_name(issuer->get()));
  const std::string ids = format_identity(user);
  X509_NAME_add_entry_by_NID(X509_get_subject_name(x), NID_commonName, V_ASN1_UTF8STRING,
                             reinterpret_cast<const unsigned char*>(ids.c_str()), -1, -1, 0);
  const Owned<PROXY_CERT_INFO_EXTENSION, PROXY_CERT_INFO_EXTENSION_free> information(
      PROXY_CERT_INFO_EXTENSION_new());
  information->proxyPolicy->policyLanguage = OBJ_nid2obj(NID_id_ppl_inheritAll);
  X509_add1_ext_i2d(x, NID_proxyCertInfo, information.get(), 1, X509V3_ADD_DEFAULT);
  sign(*proxy, *issuer, *issuer_key);
  return Credentials{host.servers_authority, host.users_authority, to_pem(*proxy), to_pem(key),
                     host.certificate,       host.renewal};
}

}  // namespace ahead::inline wire
