#include "run/state/system_v.h"

#include "run/state/job.h"

namespace ahead::run {

bool SystemVStep::is_open() const { return description->holders > 0; }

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

SystemVStep& SystemV::begin_step(Process& actor, SystemVObject& object, size_t text_size) {
  SystemVStep& step = job().heap.make<SystemVStep>(text_size);
  step.object = &object;
  step.size = text_size;
  step.description = &Description::open(actor, actor, {});
  step.description->role = Description::Role::system_v;
  step.description->system_v = &step;
  job().journal.charge(step.description->edit(actor, step.state, SystemVStep::kBegun),
                       sizeof step + text_size);
  steps.push(step);
  return step;
}

SystemVStep* SystemV::find_step(Position id) {
  SystemVStep* step = steps.last();
  while (step && step->description->opened_at > id) step = step->link.previous;
  return step && step->description->opened_at == id ? step : nullptr;
}

void SystemV::destroy(SystemVStep& step) {
  steps.remove(step);
  job().heap.destroy(step, step.size);
}

}  // namespace ahead::run
