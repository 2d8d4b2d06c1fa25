#include "run/supervisor/command_news.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/durable.h"
#include "base/fd.h"
#include "run/supervisor/start/command_group.h"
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

struct Stop {
  pid_t command = 0;  // unless it runs
  int signal = 0;
};

Stop look_at_command() {
  const JobLock lock;
  publish_command();
  const Process* const first = job().first_process;
  return first && first->is_stopped ? Stop{first->real_pid, WSTOPSIG(first->job_status)} : Stop{};
}

// A stopped `ahead run` reads nothing, and its socket must keep room for the status.
bool has_read_all(int front) {
  int unread = 0;
  return ::ioctl(front, SIOCOUTQ, &unread) == 0 && unread == 0;
}

bool tell(int front, CommandNews news) {
  return ::send(front, &news, sizeof news, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

}  // namespace

void publish_command() {
  const Process* const first = job().first_process;
  const bool leads = first && first->group == first->pid;
  command_group().set_command(first ? first->real_pid : 0,
                              leads ? job().processes.groups.real(first->group) : 0,
                              first && first->dispositions.ignored & bit_of(SIGTSTP));
}

CommandReporter::CommandReporter(const std::vector<InheritedStream>& streams) {
  for (const InheritedStream& stream : streams) streams_.push_back({stream});
  const JobLock lock;
  publish_command();
}

void CommandReporter::report_to(int front) {
  const auto [command, signal] = look_at_command();
  using enum CommandNews::Kind;
  const bool will_continue = command_group().will_continue_after(signal);
  const bool stays = stop_.is_confirmed(command && !will_continue);
  if (command && has_read_all(front))
    tell(front, {will_continue ? awaits_terminal : stays ? has_stopped : seems_stopped, command});
  for (Stream& stream : streams_) {
    if (stream.fd >= 0 && stream.closing.is_confirmed(!is_open_in_job(stream)) &&
        tell(front, {has_closed, stream.fd}))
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
