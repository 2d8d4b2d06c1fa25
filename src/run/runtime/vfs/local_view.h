// The kernel as a backend for plan(). The share's view reads the cache under the job's lock, but
// the kernel may block, so this one is told beforehand which inodes a change involves, asks about
// them without the lock, and starts over if the answers may be out of date once it has the lock.
#pragma once

#include "run/runtime/vfs/local.h"

namespace ahead::run {

// These depend on whoever made the held change, and may need a checkpoint for that.
long observe(Overlay::Node& node) REQUIRES_JOB_LOCK;
long observe(Overlay::Name& name) REQUIRES_JOB_LOCK;
// All of a folder's held names, and that it has no others.
// For a change that outsiders can see. Once confirmed it has been made, and an outsider may have
// made another since, which the overlay would hide until the release. No check is left to notice.
long await_release_if_made(Position change) REQUIRES_JOB_LOCK;
long observe_names(Overlay::Node& folder) REQUIRES_JOB_LOCK;

// See LocalDisk::name_changer. That process may have been killed.
inline bool is_kernel_changing_names() REQUIRES_JOB_LOCK {
  return job().local.name_changer && job().processes.find_real(job().local.name_changer);
}

class LocalView final : public View {
 public:
  // An inode that the change involves.
  struct File {
    OwnedFd opened{-1};
    int fd = -1;  // -1 if it is reached only through the overlay
    bool is_writable = false;
    bool is_new = false;  // the change creates it
    FileId id;
    Ino ino{};
    Zone zone{};
    bool has_status = false;
    struct stat status;
    uint64_t asked_at = 0;  // by Overlay::retired()
    uint32_t direct_writes = 0;
    // Of a folder that has been found empty: its last held change then.
    std::optional<Position> empty_as_of;
    uint64_t listed_at = 0;  // like `asked_at`
    Sink* sink = nullptr;
  };

  LocalView() {}  // leaves the statuses untouched

  // Each of these fills in a File that lives as long as the view, or gives kMustWait.
  long add_descriptor(int fd, FileId id, Zone zone, bool is_writable, File*& file);
  // One that has been made without a name, for the change to create.
  long add_new(int fd, const struct stat& status, File*& file);
  long add_target(const Target& target, File*& file);
  // The folder that holds the target's last name, which plan() may then ask about.
  long add_folder_of(const Target& target, File*& folder);
  // Before a folder is removed or replaced.
  static long find_out_if_empty(const Target& target, File& folder);

  // Runs `attempt` under the job's lock, with all that the kernel has said still true.
  long run(auto attempt) {
    for (;;) {
      const long result = with_job_lock([&]() REQUIRES_JOB_LOCK -> long {
        const long valid = validate();
        return valid < 0 ? valid : attempt();
      });
      if (result != kAskKernel) return result;
      for (File& file : std::span(files_, file_count_)) AHEAD_PASS(ask_kernel(file));
    }
  }

  // Plans the mutation, if there is one, and sees to the change's checkpoint and sinks.
  long prepare(const Mutation* mutation, const Identity& user, Risk risk) REQUIRES_JOB_LOCK;
  // Then journals it, or each part of a long write. The caller fills in the rest of the record, and
  // calls Overlay::apply().
  LocalChange& record(Output::Action action, const Mutation& mutation, File* subject,
                      Risk risk) REQUIRES_JOB_LOCK;

  int get(Ino ino, Aspect relied_on, Inode& inode) override REQUIRES_JOB_LOCK;
  int find(Ino folder, std::string_view name, Ino& found) override REQUIRES_JOB_LOCK;
  int parent_of(Ino folder, Ino& parent) override;

 private:
  struct Name {
    const Target* target;
    File* folder;
  };

  long add(FileId id, File*& file);
  static long ask_kernel(File& file);
  long validate() REQUIRES_JOB_LOCK;
  File& file_of(Ino ino);
  bool is_nameless(const Mutation& mutation) REQUIRES_JOB_LOCK;
  bool may_pass_backlog(const Mutation& mutation) const REQUIRES_JOB_LOCK;
  bool is_guarded(const File& subject) const;
  bool may_be_overtaken(const File& subject) const REQUIRES_JOB_LOCK;
  static long give_sink(File& file) REQUIRES_JOB_LOCK;

  File files_[4];
  size_t file_count_ = 0;
  Name names_[2];
  size_t name_count_ = 0;
  Plan plan_;
};

}  // namespace ahead::run
