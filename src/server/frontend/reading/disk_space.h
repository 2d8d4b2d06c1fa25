#pragma once

#include "server/store/store.h"

namespace ahead::server {

// What users are told of the store's disk. A job that has guessed it is rolled back if it changes
// (fs/free_space.h), and logs and compactions move the true figure all the time. So while that is
// large, it is taken afresh only once a minute, or when it has moved by a sixteenth. For any
// thread.
Space disk_space_for_users(const Store& store);

}  // namespace ahead::server
