// Calls with descriptors that the kernel makes for a job, under the rule of vfs/mount_rule.h.
#pragma once

#include "run/runtime/syscalls/inherited_calls.h"
#include "run/runtime/vfs/inherited.h"
#include "run/runtime/vfs/mount_rule.h"

namespace ahead::run {

using MakeCall = long (*)(const SyscallArgs&);

// A real descriptor, at the right offset, that stands for one of the runtime's during a call.
class StandIn {
 public:
  // This may guess.
  long prepare(int fd);
  Ino file_on_share() const { return file_; }

  long open(long& argument, long call);
  // The mount saves in the background, and tells of a refused write when the file is closed. The
  // program's own fsync and close will not go through this description.
  long close();

 private:
  int ours_ = -1;
  Ino file_{};
  int flags_ = 0;
  bool has_kernels_offset_ = false;
  OwnedFd opened_{-1};
  uint64_t offset_ = 0;
};

// A call with up to two descriptors, which are the arguments whose role is 'f'.
class MountCall {
 public:
  MountCall(const SyscallArgs& call, std::string_view roles);

  // Unless this is called, the descriptors must be the kernel's own. It may guess.
  long prepare();
  // One of the call's paths leads to or into this file of the share.
  void note_path(Ino file) { named_ = file; }
  bool uses_mount() const { return file() != Ino::none; }

  // What it has written to the share is saved when it returns.
  long run(MakeCall make_call);

 private:
  struct Argument {
    size_t which = 0;
    StandIn stand_in;
    InheritedFile inherited;

    Ino file() const { return std::max(stand_in.file_on_share(), inherited.file()); }
  };
  struct Try {
    long result = 0;
    bool was_made = false;  // its files were opened
    long saving = 0;        // the error of a close, or of the rest of a short write
  };

  std::span<Argument> arguments() { return {arguments_, count_}; }
  Ino file() const { return std::max({named_, arguments_[0].file(), arguments_[1].file()}); }
  bool writes_to_share();
  Try try_once(MakeCall make_call);
  long repeat(MakeCall make_call);

  const SyscallArgs& call_;
  Argument arguments_[2];
  size_t count_ = 0;
  Ino named_{};
  bool is_prepared_ = false;
};

// For a call whose descriptors are the kernel's, and may be inherited files of the share.
inline long call_on_inherited(const SyscallArgs& call, std::string_view roles, MakeCall make_call) {
  return MountCall(call, roles).run(make_call);
}

}  // namespace ahead::run
