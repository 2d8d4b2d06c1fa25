#include "client/fuse/gateway/exported_nodes.h"

#include <gtest/gtest.h>

namespace ahead::client::mount {
namespace {

// Each time is that of a new content of the same size.
bool drops_pages_after(std::initializer_list<Time> times) {
  ExportedNodes nodes(ClusterId{});
  Inode file{.ino = Ino{77}};
  nodes.entry_for(file);
  nodes.note_pages(file.ino);
  bool has_dropped = false;
  for (const Time time : times) {
    file.mtime = time, file.content_version++;
    nodes.status_for(file, 1);
    has_dropped = false;
    nodes.drop_doubted_pages(file.ino, [&] { has_dropped = true; });
  }
  return has_dropped;
}

TEST(ExportedNodes, PagesAreDroppedUnlessTheKernelIsSureToFindTheTimeNew) {
  EXPECT_TRUE(drops_pages_after({5, 5}));
  EXPECT_TRUE(drops_pages_after({5, 6, 5}));
  EXPECT_TRUE(drops_pages_after({5, 4, 5}));
  EXPECT_FALSE(drops_pages_after({5, 6}));
}

}  // namespace
}  // namespace ahead::client::mount
