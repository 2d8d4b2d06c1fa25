#include "run/state/system_v.h"

#include "run/state/job.h"

namespace ahead::run {

bool SystemVStep::is_open() const { return description->holders > 0; }

void SystemVStep::note_use() const {
  const auto note = [&](int which, pid_t pid) {
    if (used_at > std::max(object->uses[which].at, object->really_used_at[which]))
      object->uses[which] = {pid, used_at};
  };
  if (state == (size == 0 ? kBegun : kTaken)) note(0, maker);
  if (state == kTaken) note(1, taker);
}

SystemVObject* SystemV::find_any(SystemVObject::Kind kind, int id) {
  for (SystemVObject& object : objects) {
    if (object.kind == kind && object.id == id) return &object;
  }
  return nullptr;
}

SystemVObject* SystemV::find(SystemVObject::Kind kind, int id) {
  SystemVObject* object = find_any(kind, id);
  return object && !object->is_left_to_kernel ? object : nullptr;
}

SystemVStep& SystemV::begin_step(Process& actor, SystemVObject& object, size_t size) {
  SystemVStep& step = job().heap.make<SystemVStep>(size);
  step.object = &object;
  step.maker = actor.pid;
  step.used_at = read_clock(CLOCK_REALTIME);
  step.size = size;
  step.description = &Description::open(actor, actor, {});
  step.description->role = Description::Role::system_v;
  step.description->system_v = &step;
  job().journal.charge(step.description->edit(actor, step.state, SystemVStep::kBegun),
                       sizeof step + size);
  steps.push(step);
  return step;
}

SystemVStep* SystemV::find_step(Position id) {
  SystemVStep* step = steps.last();
  while (step && step->description->opened_at > id) step = step->link.previous;
  return step && step->description->opened_at == id ? step : nullptr;
}

void SystemV::destroy(SystemVStep& step) {
  step.note_use();
  steps.remove(step);
  job().heap.destroy(step, step.size);
}

}  // namespace ahead::run
