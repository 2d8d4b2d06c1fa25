#include "wire/net/address.h"

#include <gtest/gtest.h>

namespace ahead {
namespace {

TEST(Address, ReadsWhatItWrites) {
  for (const char* text : {"host:7440", "10.0.0.1:1", "[::1]:65535"}) {
    EXPECT_EQ(Address::parse(text)->text(), text);
  }
}

TEST(Address, NeedsAHostAndAPort) {
  for (const char* text : {"host", ":1", "[]:1", "[[]]:1", "[host:1", "host:", "host:65536",
                           " host:1", "a:1,b:1", "https://host:1"}) {
    EXPECT_FALSE(Address::parse(text)) << text;
  }
}

}  // namespace
}  // namespace ahead
