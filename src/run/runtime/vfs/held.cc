#include "run/runtime/vfs/held.h"

namespace ahead::run {

long find_sink(int fd, FileId id, Sink::Kind kind, Sink*& sink) {
  sink = job().sinks.find(id);
  if (sink)
    return sink->kind == kind && !sink->outdated
               ? 0
               : need_progress("a file that is written in two ways");
  sink = job().sinks.open(fd, id, kind);
  return sink ? 0 : need_progress("too many local files with held writes");
}

void note_direct_change(FileId id) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!job().sinks.might_have(id)) return;
  const JobLock lock;
  Sink* sink = job().sinks.find(id);
  if (sink && sink->kind == Sink::Kind::file) sink->outdated = true;
}

Output& hold(Output::Action action, Sink* sink, std::string_view data, Risk risk) {
  Journal& journal = job().journal;
  Output& output = journal.append<Output>(&actor(), data.size() + 1);
  output.action = action;
  output.sink = sink;
  output.data()[data.copy(output.data(), data.size())] = '\0';
  actor().note_outside_effect(output, risk);
  if (sink) sink->last_use = output.at;
  if (sink && !S_ISREG(sink->status.st_mode)) return output;
  output.time = read_clock(CLOCK_REALTIME);
  if (sink) sink->stamp.affect(output);
  if (!sink || sink->kind == Sink::Kind::file) journal.last_local = output.at;
  return output;
}

void hold_write(Sink& sink, std::span<const char> bytes, uint64_t offset, bool appends,
                Description* through, Risk risk) {
  for (size_t done = 0; done < bytes.size(); done += kMaxRecordData) {
    const std::string_view part(bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData));
    Output& output = hold(Output::Action::patch, &sink, part, risk);
    if (risk == Risk::decisive) risk = Risk::testable;  // the rest joins its group
    output.patch = {
        .verb = Verb::write, .offset = offset + done, .length = part.size(), .data = output.data()};
    output.appends = appends;
    if (through) output.write_through(*through);
    job().sinks.apply(output);
  }
}

}  // namespace ahead::run
