// Takes a store back to an earlier entry. An entry only puts and erases rows, so it is enough to
// give each row that the later entries have touched the value that it had then.
#pragma once

#include <functional>

#include "server/store/state.h"

namespace ahead::server {

// Gives the values that some of the first `keys` had, and at least one.
using EarlierRows =
    std::function<Result<std::vector<std::optional<std::string>>>(std::span<const std::string>)>;

// For a store that is closed. `keys` are those of all such rows but chunks. The store may then lack
// chunks, so it must be verified and mended. After a failure or a crash, only this may open it.
Status rewind_store(const std::string& folder, std::vector<std::string> keys,
                    const EarlierRows& earlier);

}  // namespace ahead::server
