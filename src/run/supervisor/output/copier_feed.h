// Gives the copier of the job's own terminal the output that has been confirmed, and tells the job
// how far it has got. A slow screen holds up nothing else: see run/state/copied_output.h.
#pragma once

#include <memory>

#include "run/state/job.h"
#include "run/supervisor/output/worker.h"
#include "run/supervisor/terminal/messages.h"

namespace ahead::run {

// For the releaser's thread.
class CopierFeed {
 public:
  CopierFeed();

  void add(const Output& output);
  // After a release, which may have been of output that was undone. Keeps `token` until the copier
  // has been given everything.
  void note_release(const std::shared_ptr<void>& token);

 private:
  void post(ToCopier header, std::string_view bytes);

  Position posted_ = 0;
  Worker sender_{Worker::Start::later};
};

}  // namespace ahead::run
