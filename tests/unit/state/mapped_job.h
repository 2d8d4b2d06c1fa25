#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "run/state/job.h"

namespace ahead::run {

// Gives a test the memory of an empty job, and its lock.
class MappedJob : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(mmap(&job(), kJobBytes, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0),
              &job());
    job().lock.acquire(::getpid());
  }
  void TearDown() override { munmap(&job(), kJobBytes); }
};

}  // namespace ahead::run
