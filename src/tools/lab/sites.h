// A lab's two sites.
#pragma once

#include "tools/lab/lab.h"

namespace ahead::tools::lab {

// No client can have this name.
inline constexpr char kLinkBetweenSites[] = "(sites)";

// Makes `site` the standby of the lab's other one. Returns once it has a complete cut.
Status start_as_standby(const Lab& lab, Lab site, const std::vector<std::string>& settings);

// The one for which the lab's folder stands.
Result<Lab> serving_site_of(const Lab& lab);

// `name` is main or standby. `action` is a server's, or cut, heal or follow.
Status act_on_site(const Lab& lab, const std::string& name, const std::string& which,
                   const std::string& action, const std::vector<std::string>& settings);

}  // namespace ahead::tools::lab
