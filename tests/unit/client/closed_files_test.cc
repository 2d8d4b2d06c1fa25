#include "client/daemon/closed_files.h"

#include <gtest/gtest.h>

#include <asio/io_context.hpp>

namespace ahead::client {
namespace {

// A job that says that it has rejoined may name any numbers, as often as it likes.
TEST(ClosedFiles, OnlySoManyAreNotedForJobsAndTheRestAreNeverToldOfEarly) {
  constexpr StreamId kGreedy{1}, kLater{2};
  asio::io_context io;
  size_t told = 0;
  ClosedFiles closes(io, [&](const std::vector<ClosedFile>& files, bool) { told += files.size(); });
  const auto write = [&](StreamId job, Ino file) {
    closes.add_job(job, file);
    closes.add_writer(file, Version{1});
    closes.remove_writer(file);
  };
  const auto news = [&] { return io.restart(), io.run(), std::exchange(told, 0); };

  for (uint64_t file = 1; file <= kMaxOpenFilesOfJobs; file++) write(kGreedy, Ino{file});
  EXPECT_EQ(news(), 0u);
  closes.end_job(kGreedy);
  const size_t noted = news();
  EXPECT_GE(noted, kMaxOpenFilesOfJob);
  EXPECT_LT(noted, kMaxOpenFilesOfJobs);

  write(kLater, Ino{kMaxOpenFilesOfJobs});
  closes.end_job(kLater);
  EXPECT_EQ(news(), 1u);
}

}  // namespace
}  // namespace ahead::client
