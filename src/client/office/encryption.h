// Both the label under which an office cache keeps a blob and the key that opens it follow from the
// blob's secret, and neither leads back to it. The secret needs the blob's hash and a key that the
// servers give only to those who may read the blob (server/store/audience.h).
#pragma once

#include <optional>
#include <string>

#include "wire/protocol/messages.h"

namespace ahead::client::office {

Hash secret_of(const OfficeKey& key, const Hash& hash);

Hash label_of(const Hash& secret);
std::string encrypt(const Hash& secret, std::string_view blob);
// Empty unless it was encrypted with that secret, and is unchanged.
std::optional<std::string> decrypt(const Hash& secret, std::string_view encrypted);

}  // namespace ahead::client::office
