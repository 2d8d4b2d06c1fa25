#include "tools/lab/load/builds/script.h"

#include <absl/container/flat_hash_set.h>

#include "base/log.h"

namespace ahead::tools::lab {
namespace {

using Step = ScriptStep::Kind;
using Tree = Subject::Tree;

constexpr size_t kStepsPerBatch = 2500;
constexpr size_t kBlocksAtOnce = 8;  // as `make -j8`
constexpr size_t kBlocksPerEdit = 10;
constexpr int kSharedIncludes = 17, kOwnIncludes = 3;

class Writer {
 public:
  Writer(BuildScript::Kind kind, const TreeShape& own, const TreeShape& shared)
      : kind_(kind), own_(own), shared_(shared) {
    script_.batches.emplace_back();
    std::vector<double> popularity;
    for (uint32_t node = 1; node < shared.nodes.size(); node++) {
      if (shared.nodes[node].is_folder) continue;
      headers_.push_back(node);
      popularity.push_back(std::pow(headers_.size(), -1.3));
    }
    pick_header_ = {popularity.begin(), popularity.end()};
  }

  BuildScript write() && {
    kind_ == BuildScript::Kind::checkout ? check_out() : build();
    std::erase_if(script_.batches, [](const auto& batch) { return batch.empty(); });
    return std::move(script_);
  }

 private:
  struct Block {
    uint32_t node = 0;
    std::vector<uint32_t> models;  // that are to be compiled
    uint32_t out = 0;
    std::vector<uint32_t> objects;
  };

  static Subject own(uint32_t node) { return {Tree::own, node}; }
  static Subject made(uint32_t output) { return {Tree::made, output}; }
  const std::vector<uint32_t>& children(uint32_t folder, std::string_view name) const {
    return own_.nodes[own_.child(folder, name)].children;
  }

  // A job guesses each fact once in a batch.
  void guess(Step kind, Subject subject, Subject other = {}) {
    if (guessed_.emplace(kind, subject.tree, subject.number, other.tree, other.number).second)
      script_.batches.back().push_back({kind, subject, other});
  }
  void end_command() {
    if (script_.batches.back().size() < kStepsPerBatch) return;
    script_.batches.emplace_back();
    guessed_.clear();
  }

  void walk_to(Subject subject) {
    const TreeShape& shape = subject.tree == Tree::own ? own_ : shared_;
    const uint32_t folder = subject.tree == Tree::made ? script_.outputs[subject.number].folder
                                                       : shape.nodes[subject.number].folder;
    if (subject.number == 0) return;
    walk_to({subject.tree, folder});
    guess(Step::name, subject);
  }
  void stat(Subject file) { walk_to(file), guess(Step::attributes, file); }
  void read(Subject file) {
    walk_to(file);
    guess(Step::access, file);
    guess(file.tree == Tree::made ? Step::content : Step::attributes, file);
  }
  void list(uint32_t folder) { read(own(folder)), guess(Step::content, own(folder)); }

  uint32_t create(uint32_t folder, std::string name, uint32_t bytes = 0, uint32_t writes = 0) {
    const auto number = static_cast<uint32_t>(script_.outputs.size());
    script_.outputs.push_back({folder, std::move(name), bytes, writes});
    std::vector<ScriptStep>& steps = script_.batches.back();
    if (number > 0) {
      walk_to(made(folder));
      guess(Step::absent, made(folder), made(number));
      guess(Step::access, made(folder));
    }
    steps.push_back({Step::create, made(number)});
    // An assembler writes its sections in any order, and the file's header last.
    for (uint32_t i = 1; i <= writes; i++) {
      const uint32_t part = i % writes, from = bytes * part / writes;
      steps.push_back({Step::write, made(number), {}, from, bytes * (part + 1) / writes - from});
    }
    return number;
  }

  void include(Subject header) {
    const uint32_t home = header.tree == Tree::shared ? shared_.nodes[header.number].folder : 0;
    for (const uint32_t folder : shared_.nodes[0].children) {
      if (folder == home) break;
      walk_to({Tree::shared, folder});
      guess(Step::absent, {Tree::shared, folder}, header);
    }
    read(header);
  }

  void start_make(Block& block) {
    read(own(own_.child(block.node, "Makefile")));
    list(block.node), list(own_.child(block.node, "model")), list(own_.child(block.node, "rtl"));
    for (const uint32_t unit : children(block.node, "rtl")) list(unit);
    for (const uint32_t model : children(block.node, "model")) stat(own(model));
    for (const uint32_t unit : children(block.node, "rtl")) {
      for (const uint32_t file : own_.nodes[unit].children) stat(own(file));
    }
    if (kind_ != BuildScript::Kind::full) {  // it has the dependencies of an earlier build
      for (const uint32_t header : children(block.node, "include")) read(own(header));
      for (const uint32_t header : headers_) stat({Tree::shared, header});
    }
    if (!block.models.empty()) block.out = create(0, own_.nodes[block.node].name);
    end_command();
  }

  void compile(Block& block, size_t index) {
    const uint32_t model = block.models[index];
    read(own(model));
    for (int i = 0; i < kSharedIncludes; i++)
      include({Tree::shared, headers_[pick_header_(random_)]});
    const std::vector<uint32_t>& headers = children(block.node, "include");
    for (int i = 0; i < kOwnIncludes; i++) include(own(headers[index * kOwnIncludes + i]));
    create(block.out, own_.nodes[model].name + ".d", 480, 1);
    block.objects.push_back(create(block.out, own_.nodes[model].name + ".o", 1500, 8));
    end_command();
  }

  void finish(const Block& block) {
    for (const uint32_t object : block.objects) read(made(object));
    create(block.out, "st.tmp", 31'000, 22);
    archives_.push_back(create(block.out, "model.a", 31'000, 22));
    if (kind_ == BuildScript::Kind::full) {
      for (const uint32_t unit : children(block.node, "rtl")) {
        for (const uint32_t file : own_.nodes[unit].children) read(own(file));
      }
      create(block.out, "rtl.sum", 19, 1);
    }
    end_command();
  }

  void build() {
    std::vector<Block> blocks;
    for (const uint32_t node : children(0, "blocks")) {
      const bool is_edited =
          kind_ == BuildScript::Kind::incremental && blocks.size() % kBlocksPerEdit == 0;
      Block& block = blocks.emplace_back(Block{node});
      if (kind_ == BuildScript::Kind::full || is_edited) block.models = children(node, "model");
      if (!is_edited) continue;
      block.models.resize(1);
      script_.batches.back().push_back({Step::rewrite, own(children(node, "include").front())});
    }
    script_.batches.emplace_back();
    if (kind_ != BuildScript::Kind::empty) create(0, "");
    for (std::span left(blocks); !left.empty();) {
      const std::span some = left.first(std::min(left.size(), kBlocksAtOnce));
      left = left.subspan(some.size());
      for (Block& block : some) start_make(block);
      for (size_t index = 0; index < children(some[0].node, "model").size(); index++) {
        for (Block& block : some) {
          if (index < block.models.size()) compile(block, index);
        }
      }
      for (const Block& block : some) {
        if (!block.models.empty()) finish(block);
      }
    }
    for (const uint32_t archive : archives_) read(made(archive));
    if (!archives_.empty()) create(0, "sim", 60'000, 400);
  }

  void check_out() {
    for (uint32_t node = 0; node < own_.nodes.size(); node++) {
      script_.batches.back().push_back({Step::create, own(node)});
      end_command();
    }
  }

  const BuildScript::Kind kind_;
  const TreeShape &own_, &shared_;
  BuildScript script_;
  std::vector<uint32_t> headers_, archives_;
  std::mt19937_64 random_{std::random_device{}()};
  std::discrete_distribution<size_t> pick_header_;
  absl::flat_hash_set<std::tuple<Step, Tree, uint32_t, Tree, uint32_t>> guessed_;
};

}  // namespace

BuildScript BuildScript::of(Kind kind, const TreeShape& own, const TreeShape& shared) {
  return Writer(kind, own, shared).write();
}

uint64_t BuildScript::operations() const {
  uint64_t count = 0;
  for (const auto& batch : batches) count += batch.size();
  return count;
}

}  // namespace ahead::tools::lab
