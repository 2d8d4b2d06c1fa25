#include "run/state/lock.h"

#include <unistd.h>

#include "mapped_job.h"

namespace ahead::run {
namespace {

using WakeupsTest = MappedJob;

TEST_F(WakeupsTest, ASenderThatWasWrittenOffDoesNotHideTheNext) {
  const pid_t parent = ::getpid();
  Wakeups stopped{}, next{};
  stopped.signal_child_event(parent);
  await_child_signal(parent);  // gives up
  stopped.send();

  next.signal_child_event(parent);
  EXPECT_EQ(job().child_signals[parent % std::size(job().child_signals)], 1);
}

}  // namespace
}  // namespace ahead::run
