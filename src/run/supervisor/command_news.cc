#include "run/supervisor/command_news.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/durable.h"
#include "base/fd.h"
#include "run/supervisor/start/command_group.h"
#include "run/supervisor/start/command_stop.h"
#include "run/supervisor/start/region.h"

namespace ahead::run {
namespace {

bool leads_to(const std::string& link, FileId stream) {
  const Result<Fd> target = open_file(link, O_PATH);
  struct stat status;
  return target && stat_without_asking(target->get(), status) == 0 && FileId::of(status) == stream;
}

std::vector<pid_t> running_pids() {
  const JobLock lock;
  std::vector<pid_t> pids;
  job().processes.for_each([&](const Process& process) {
    if (process.state == Process::State::running) pids.push_back(process.real_pid);
  });
  return pids;
}

// A vfork parent, as make is for each recipe, takes no signal until its child has called execve. In
// a job that child may stop first, while it waits for its program.
const Process* stopped_for_command() REQUIRES_JOB_LOCK {
  const Process* const first = job().first_process;
  if (!first || first->is_stopped) return first;
  const Process* found = nullptr;
  if (first->borrowers == 0 || first->state != Process::State::running) return found;
  job().processes.for_each([&](const Process& one) {
    if (one.spawning && one.lender == first && one.is_stopped) found = &one;
  });
  return found;
}

void publish_end() {
  const JobLock lock;
  publish_command();
  const Process* const first = job().first_process;
  const bool has_ended = !first || first->state != Process::State::running;
  if (!stopped_for_command()) command_stop().note_running();
  command_stop().set_stands_in(has_ended &&
                               !(first && first->dispositions.ignored & bit_of(SIGTSTP)));
}

bool tell(int front, CommandNews news) {
  return ::send(front, &news, sizeof news, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

}  // namespace

void publish_command() {
  const Process* const first = job().first_process;
  const bool leads = first && first->group == first->pid;
  command_group().set_command(first ? first->real_pid : 0,
                              leads ? job().processes.groups.real(first->group) : 0);
  if (first && first->state == Process::State::running) command_stop().set_stands_in(false);
}

void publish_stop_of(const Process& process) {
  const Process* const first = job().first_process;
  if (!first || (&process != first && process.lender != first)) return;
  publish_command();
  const Process* const stopped = stopped_for_command();
  if (!stopped) return command_stop().note_running();
  command_stop().note_stopped(stopped->real_pid, WSTOPSIG(stopped->job_status));
}

CommandReporter::CommandReporter(const std::vector<InheritedStream>& streams) {
  for (const InheritedStream& stream : streams) streams_.push_back({stream});
  const JobLock lock;
  publish_command();
}

void CommandReporter::report_to(int front) {
  publish_end();
  for (Stream& stream : streams_) {
    if (stream.fd >= 0 && stream.closing.is_confirmed(!is_open_in_job(stream)) &&
        tell(front, {stream.fd}))
      stream.fd = -1;
  }
}

bool CommandReporter::Sighting::is_confirmed(bool is_so) {
  const JobLock lock;
  const Journal& journal = job().journal;
  if (std::exchange(last_rollback_, journal.last_rollback) != journal.last_rollback || !is_so)
    after_.reset();
  if (after_) return journal.released >= *after_;
  if (is_so)
    after_ = journal.urgency() == Journal::Urgency::idle ? journal.last_boundary() : journal.tail();
  return false;
}

// A process whose descriptors cannot be listed may have it, or may just have left it to a child.
bool CommandReporter::is_open_in_job(Stream& stream) {
  if (leads_to(stream.holder, stream.id)) return true;
  for (const pid_t pid : running_pids()) {
    const std::string folder = "/proc/" + std::to_string(pid) + "/fd/";
    const auto names = list_folder(folder);
    if (!names || names->empty()) return true;
    for (const std::string& name : *names) {
      if (leads_to(stream.holder = folder + name, stream.id)) return true;
    }
  }
  return false;
}

}  // namespace ahead::run
