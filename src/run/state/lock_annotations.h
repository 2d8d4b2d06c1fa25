// Which code needs the job's lock is part of its declaration:
//
//   void reap(Process& parent, Process& child) REQUIRES_JOB_LOCK;
//   with_job_lock([&]() REQUIRES_JOB_LOCK -> long { ... });
//
// Clang's thread-safety analysis, which `./dev lint` runs, proves that each caller holds a JobLock
// or is marked likewise, and that marked code does not take the lock again. A lambda does not
// inherit the mark from the function around it. GCC ignores all this, so the heap, the journal, the
// writer stamps and the event counts also use AHEAD_CHECK_JOB_LOCKED(), and nearly every change to
// the job's state goes through one of them.
#pragma once

#ifdef __clang__
#define AHEAD_LOCK_ANNOTATION(annotation) __attribute__((annotation))
#else
#define AHEAD_LOCK_ANNOTATION(annotation)
#endif

namespace ahead::run {

// Stands for Job::lock in the annotations, which need a name that every header can see.
struct AHEAD_LOCK_ANNOTATION(capability("mutex")) JobLockName {};
inline constexpr JobLockName kJobLock;

}  // namespace ahead::run

#define REQUIRES_JOB_LOCK AHEAD_LOCK_ANNOTATION(requires_capability(::ahead::run::kJobLock))
// For a template that calls what it is given, which may or may not be marked.
#define NO_LOCK_ANALYSIS AHEAD_LOCK_ANNOTATION(no_thread_safety_analysis)
// For the JobLock classes: the class, its constructor and its destructor.
#define HOLDS_JOB_LOCK AHEAD_LOCK_ANNOTATION(scoped_lockable)
#define ACQUIRES_JOB_LOCK AHEAD_LOCK_ANNOTATION(acquire_capability(::ahead::run::kJobLock))
#define RELEASES_JOB_LOCK AHEAD_LOCK_ANNOTATION(release_capability())
