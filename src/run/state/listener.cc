// The queue of a listener of the job's own: see runtime/syscalls/own_connections.h.
#include <fcntl.h>

#include "run/state/job.h"
#include "run/state/pipe.h"

namespace ahead::run {
namespace {

// Long enough for a server's checkpoint, and its turn on a busy machine.
constexpr Time kTimeToAccept = 100 * kMillisecond;

}  // namespace

void Pipe::listen(Description& end, const Socket& socket) {
  Pipe& listener = between(end, end, Kind::listener);
  listener.socket = &(job().heap.make<Socket>() = socket);
  listener.publish();
}

Pipe& Pipe::add_connection(Process& actor, Description& near, Socket made) {
  Description& far = job().heap.make<Description>();
  far.state.flags = O_RDWR;
  far.tcp.freedom = TcpSocket::Freedom::imitation;
  far.has_outside_peer = near.has_outside_peer = true;
  // It is swept away if this step is undone.
  job().unheld.push(far);
  far.listed = true;
  made.listener = reader_->opened_at;
  made.connected_at = read_clock();
  join(near, far, made);
  std::swap(far.pipe->socket->near, far.pipe->socket->far);
  near.pipe->capacity = far.pipe->capacity = kPipeBytes;
  near.pipe->publish();
  far.opened_at = near.last_use = far.edit(actor, far.is_queued, true).at;
  written_++;  // for arrivals()
  announce();
  return *near.pipe;
}

bool Pipe::is_in_queue(const Pipe& connection) const {
  return connection.is_connection() && connection.socket->listener == reader_->opened_at &&
         connection.writer_ && connection.writer_->is_queued;
}

// Job::channels has them in the order of their connects.
Pipe* Pipe::first_queued() const {
  for (Pipe& pipe : job().channels) {
    if (is_in_queue(pipe)) return &pipe;
  }
  return nullptr;
}

uint32_t Pipe::count_queued() const {
  uint32_t count = 0;
  for (const Pipe& pipe : job().channels) count += is_in_queue(pipe);
  return count;
}

// A connect that is missing may just be late, but an accept may have taken what it should not have.
bool Pipe::observe_queue(Process& observer) {
  const Pipe* first = first_queued();
  return observe_emptiness(observer) && (!first || first->writer_->moved.observe(observer));
}

// Nothing that the connecting end can see changes, so it does not come to depend on the accept.
void Pipe::accept(Process& actor, Process& holder, Description& far, int flags) {
  AHEAD_CHECK(nature == Nature::ours && far.is_queued);
  far.hold(actor, holder);
  Record& taking = far.edit(actor, far.is_queued, false);
  reads_.supersede(taking);
  reader_->last_use = taking.at;
  if (flags != far.state.flags) far.move(actor, {far.state.offset, flags});
}

void Pipe::give_up_queue() {
  for (Pipe& pipe : job().channels) {
    if (is_in_queue(pipe)) pipe.leave_to_kernel();
  }
}

Pipe* Pipe::find_listener() const {
  for (Pipe& pipe : job().channels) {
    if (pipe.kind == Kind::listener && pipe.has_readers() &&
        pipe.reader_->opened_at == socket->listener)
      return &pipe;
  }
  return nullptr;
}

bool Pipe::may_soon_be_accepted() const {
  return is_connection() && writer_ && writer_->is_queued &&
         read_clock() < socket->connected_at + kTimeToAccept;
}

}  // namespace ahead::run
