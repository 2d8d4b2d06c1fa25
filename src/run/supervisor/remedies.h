// What a user can do about each kind of wait that --explain lists.
#pragma once

#include <string_view>

namespace ahead::run {

std::string_view remedy_for(std::string_view reason);

}  // namespace ahead::run
