#pragma once

#include "wire/trust/identity.h"

namespace ahead::server {

// As look_up_account(), which leaves out in silence the groups that a directory fails to tell, so
// that a list which denies one of them would let the user in. This gives ETIMEDOUT instead, if that
// source knows the user.
Result<Account> look_up_whole_account(uint32_t uid);

}  // namespace ahead::server
