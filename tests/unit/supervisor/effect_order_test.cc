#include "run/supervisor/output/effect_order.h"

#include <gtest/gtest.h>

#include <deque>

#include "run/state/sinks.h"

namespace ahead::run {
namespace {

// Each step is a kind and the place of its last cause, counted from 1. Returns the new order.
std::vector<Position> order_of(std::initializer_list<std::pair<char, Position>> steps) {
  Sink terminal{};
  terminal.is_standard = true;
  std::deque<Output> records;
  std::vector<Output*> outputs;
  for (const auto& [kind, cause] : steps) {
    Output& output = records.emplace_back();
    output.at = records.size();
    (cause && records[cause - 1].is_unseen ? output.last_temporary : output.last_cause) = cause;
    output.sink = &terminal;
    output.is_unseen = kind == 't';
    output.action = kind == 'l'   ? Output::Action::patch
                    : kind == 'c' ? Output::Action::check_local
                                  : Output::Action::change_local;
    outputs.push_back(&output);
  }
  gather_like_effects(outputs);
  std::vector<Position> order;
  for (const Output* output : outputs) order.push_back(output->at);
  return order;
}

using Order = std::vector<Position>;

TEST(EffectOrder, TheLinesOfParallelCommandsComeTogetherAndThenTheirChecks) {
  EXPECT_EQ(order_of({{'t', 0}, {'l', 1}, {'c', 2}, {'t', 0}, {'l', 4}, {'c', 5}}),
            (Order{1, 4, 2, 5, 3, 6}));
}

TEST(EffectOrder, NothingOvertakesItsCause) {
  EXPECT_EQ(order_of({{'l', 0}, {'c', 1}, {'t', 2}, {'l', 3}, {'c', 4}, {'l', 5}}),
            (Order{1, 2, 3, 4, 5, 6}));
}

TEST(EffectOrder, LinesKeepTheirOrderAndSoDoTemporaryFiles) {
  EXPECT_EQ(order_of({{'c', 0}, {'l', 1}, {'l', 0}}), (Order{1, 2, 3}));
  EXPECT_EQ(order_of({{'c', 0}, {'t', 1}, {'t', 0}}), (Order{1, 2, 3}));
}

TEST(EffectOrder, NoCheckOvertakesALine) {
  EXPECT_EQ(order_of({{'c', 0}, {'l', 1}, {'c', 0}}), (Order{1, 2, 3}));
}

TEST(EffectOrder, AnyOtherEffectKeepsItsPlace) {
  EXPECT_EQ(order_of({{'c', 0}, {'o', 0}, {'l', 0}, {'t', 0}}), (Order{1, 2, 4, 3}));
}

}  // namespace
}  // namespace ahead::run
