#pragma once

#include "run/runtime/vfs/path.h"

namespace ahead::run {

// One resolution of a path. Each part goes as far as it can, and returns 0 at the end, an error, or
// kGoOn once it has said where to go on from. `rest_` always ends in a zero byte.
class Walk {
 public:
  Walk(Target& target, Follow follow)
      : target_(target), follow_(follow != Follow::no), creates_(follow == Follow::to_create) {}
  Walk(const Walk&) = delete;
  ~Walk();

  long run(int base, std::string_view path);

 private:
  static constexpr long kGoOn = 1;
  // What follows a symlink, if it does not fit into one Path with that link's target.
  struct PutOff {
    Path rest;
    bool follow, creates;
  };

  // walk.cc
  long in_share();
  long require_search(Inode& folder);
  long look_up(Ino folder, std::string_view name);
  long arrive_at(Ino ino);
  long follow_link(const Inode& link);
  long put_off_rest();
  long take_up_rest();
  // Goes on with these parts joined, which may lie in the current path.
  long go_on(std::initializer_list<std::string_view> parts);
  long start_at(int base);

  // walk_local.cc
  class Cursor;
  long on_disk();
  long enter_private_tmp(std::string_view rest);
  long by_hand(const PlainFolders::Path& folder, bool may_remember);
  long examine();
  long look_for_held_name();
  long finish_on_disk(long result);
  long follow_local_link();

  // walk_proc.cc
  long start_in_proc(const ProcName& folder);
  long in_proc();
  long in_own_proc(std::string_view path);
  long in_anothers_proc(std::string_view path);
  long at_program();
  long at_shared_file(SharedFile file, std::string_view rest);
  long leave_to_kernel();
  long at_borrowed_end();

  Target& target_;
  bool follow_;
  bool creates_;
  std::string_view rest_;
  Ino folder_{};  // where a relative path starts: this folder of the share, or else `base_`
  int base_ = AT_FDCWD;
  int links_ = 0;
  int turns_ = 0;
  int buffer_ = 0;
  PutOff* put_off_ = nullptr;  // too large for the stack
  int put_off_count_ = 0;
};

}  // namespace ahead::run
