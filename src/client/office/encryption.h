// A server tells a hash only to those who may read what it names. Both the label under which an
// office cache keeps a blob and the key that opens it follow from that hash, and neither leads
// back to it.
#pragma once

#include <optional>
#include <string>

#include "wire/protocol/messages.h"

namespace ahead::client::office {

// The cluster's id, which only its users know, keeps the cache from trying out likely contents.
Hash label_of(ClusterId cluster, const Hash& hash);
std::string encrypt(ClusterId cluster, const Hash& hash, std::string_view blob);
// Empty unless it was encrypted with that hash, and is unchanged.
std::optional<std::string> decrypt(ClusterId cluster, const Hash& hash, std::string_view encrypted);

}  // namespace ahead::client::office
