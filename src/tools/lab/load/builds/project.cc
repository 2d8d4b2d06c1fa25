#include "tools/lab/load/builds/project.h"

#include "fs/blocks.h"

namespace ahead::tools::lab {

Result<std::unique_ptr<Project>> Project::create(client::DirectLink& link, const LoadPlan& plan,
                                                 std::span<const Sources> volumes) {
  using Kind = BuildScript::Kind;
  auto project = std::make_unique<Project>();
  project->workspace = TreeShape::of_workspace(plan.blocks);
  project->shared = TreeShape::of_shared_headers();
  for (const Kind kind : {Kind::full, Kind::incremental, Kind::empty, Kind::checkout})
    project->scripts.push_back(BuildScript::of(kind, project->workspace, project->shared));
  std::mt19937_64 random(std::random_device{}());
  project->text = make_text(random, 2 * kBlockBytes);
  for (const Sources& sources : volumes) {
    Volume& volume = project->volumes[sources.volume()];
    AHEAD_TRY(assign(volume.original,
                     SavedTree::create(link, project->workspace, sources.outputs(), "original")));
    AHEAD_TRY(assign(volume.shared,
                     SavedTree::create(link, project->shared, sources.outputs(), "include")));
    for (const Inode& inode : volume.shared.inodes)
      volume.headers.emplace_back().saved = inode.version;
  }
  return project;
}

}  // namespace ahead::tools::lab
