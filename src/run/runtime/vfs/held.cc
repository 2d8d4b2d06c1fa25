#include "run/runtime/vfs/held.h"

#include "run/runtime/vfs/effects.h"

namespace ahead::run {

long find_sink(int fd, FileId id, Sink*& sink) {
  sink = job().sinks.find(id);
  if (sink && sink->kind != Sink::Kind::stream)
    return need_progress("a file that is written in two ways");
  const uint64_t description = descriptor(fd).description;
  if (sink && sink->description != description) return kMustWait;
  if (!sink) sink = job().sinks.open_stream(fd, id);
  if (sink) sink->description = description;
  return sink ? 0 : need_progress("too many local files with held changes");
}

Output& hold(Output::Action action, Sink* sink, std::string_view data, Risk risk) {
  Journal& journal = job().journal;
  Output& output = journal.append<Output>(&actor(), data.size() + 1);
  output.action = action;
  output.sink = sink;
  output.data()[data.copy(output.data(), data.size())] = '\0';
  actor().note_outside_effect(output, risk);
  sink->last_use = output.at;
  if (S_ISREG(sink->status.st_mode)) sink->stamp.affect(output);
  return output;
}

Output& hold_part_of_write(Sink& sink, std::span<const char> bytes, size_t done, Risk risk) {
  const std::string_view part(bytes.data() + done, std::min(bytes.size() - done, kMaxRecordData));
  Output& output = hold(Output::Action::patch, &sink, part, risk);
  output.patch = {
      .verb = Verb::write, .offset = done, .length = part.size(), .data = output.data()};
  job().sinks.apply(output);
  if (bytes.size() > StreamBuffer::kShortWrite) sink.last_long_write = output.at;
  return output;
}

void hold_write(Sink& sink, std::span<const char> bytes, Risk risk) {
  const Position undated = actor().antecedents.undated;
  for (size_t done = 0; done < bytes.size(); done += kMaxRecordData) {
    const Output& output = hold_part_of_write(sink, bytes, done, risk);
    if (risk == Risk::decisive) risk = Risk::testable;  // the rest joins its group
    if (risk == Risk::none) actor().note_sure_output(output, false);
    if (risk != Risk::none) actor().antecedents.told = output.at;
    if (sink.bit) actor().antecedents.streamed.learn({output.at, sink.bit});
  }
  // `told` keeps later looks behind a line, whether or not that is a guess. Were it also undated,
  // each of a command's processes would open a check, and its changes would wait a second turn.
  if (sink.is_standard && sink.bit) actor().antecedents.undated = undated;
}

}  // namespace ahead::run
