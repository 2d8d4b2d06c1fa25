// Finds and rewrites system call sites in x86-64 code. It makes no system call.
#pragma once

#include <sys/syscall.h>

#include <array>
#include <cstdint>
#include <span>

namespace ahead::run {

// Frequent calls that need nothing from a signal frame.
inline bool is_fast_call(uint64_t number) {
  static constexpr auto kIsFast = [] {
    std::array<bool, 512> table{};
    for (const int call :
         {SYS_openat,     SYS_close,     SYS_dup,        SYS_dup2,         SYS_dup3,
          SYS_pipe2,      SYS_fcntl,     SYS_ioctl,      SYS_read,         SYS_write,
          SYS_writev,     SYS_pread64,   SYS_pwrite64,   SYS_lseek,        SYS_mmap,
          SYS_fadvise64,  SYS_ftruncate, SYS_fsync,      SYS_fdatasync,    SYS_copy_file_range,
          SYS_newfstatat, SYS_fstat,     SYS_stat,       SYS_lstat,        SYS_statx,
          SYS_access,     SYS_faccessat, SYS_faccessat2, SYS_readlink,     SYS_readlinkat,
          SYS_getdents64, SYS_getcwd,    SYS_unlink,     SYS_unlinkat,     SYS_rename,
          SYS_renameat,   SYS_renameat2, SYS_mkdir,      SYS_mkdirat,      SYS_fchmod,
          SYS_fchown,     SYS_utimensat, SYS_umask,      SYS_rt_sigaction, SYS_rt_sigprocmask,
          SYS_getpid,     SYS_prlimit64, SYS_wait4,      SYS_rseq,         SYS_clone3,
          SYS_setresuid,  SYS_getppid,   SYS_arch_prctl, SYS_chdir,        SYS_set_tid_address,
          SYS_execve,     SYS_brk})
      table[call] = true;
    return table;
  }();
  return number < kIsFast.size() && kIsFast[number];
}

// Whether `code` has a site that patch_sites() would rewrite.
bool has_sites(std::span<const uint8_t> code);

// Points each site at a stub in the zeros that pad `code` to a page, for as many as fit. The stub
// jumps through %gs:THREAD_FAST_ENTRY with the call's number in %rax, and in %rcx the address of a
// syscall instruction: the runtime goes on there to trap after all, or just after it.
void patch_sites(std::span<uint8_t> code);

}  // namespace ahead::run
