// `ahead standby promote`. It may be killed at any step, and run again:
//
//  1. If the main site answers, it is closed to users, and the standby gets one last cut.
//  2. The standby is frozen at its newest complete cut.
//  3. The order is written into the cluster's folder. Until then `cancel` undoes everything, and
//     afterwards nothing does.
//  4. The main site is shown the writ, and each server of the standby is given the order.
//  5. The folder stands for the new site.
#pragma once

#include "tools/control/standby.h"

namespace ahead::tools {

// The command must have --old-site-is-off, --with-few and --patience. Returns once users can use
// every volume that the standby held.
Result<Promotion> promote_standby(const Arguments& arguments);
Status cancel_promotion(const Arguments& arguments);
// For a DIR whose servers have their orders. It does not wait for scratch volumes.
Result<Promotion> await_promoted_site(const Arguments& arguments);

}  // namespace ahead::tools
