#include <gtest/gtest.h>

#include "server/cluster/etcd/release.h"

namespace ahead::server::etcd {
namespace {

TEST(EtcdRelease, OnlyOneThatCannotLoseASnapshotIsDefragmented) {
  for (const char* text : {"3.4.23", "3.4.37", "3.5.8", "3.5.22", "3.6.0-rc.1", "3.6.4"})
    EXPECT_FALSE(Release::parse(text)->defragments_safely()) << text;
  for (const char* text : {"3.4.38", "3.5.23", "3.6.5", "3.6.18"})
    EXPECT_TRUE(Release::parse(text)->defragments_safely()) << text;
}

}  // namespace
}  // namespace ahead::server::etcd
