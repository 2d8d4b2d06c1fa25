#include "client/fuse/lookup/lookup_prediction.h"

#include <algorithm>

namespace ahead::client::mount {
namespace {

// One place where a name stands.
struct Occurrence {
  Goal goal{};        // pass_through if another name follows
  size_t climbs = 0;  // how many ".." come before that name
  std::string_view rest;
};

std::string_view take_name(std::string_view& path) {
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(name.size());
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  return name;
}

Occurrence before(std::string_view rest, const CallPath& path) {
  // A trailing slash gives the kernel reasons of its own to refuse.
  if (rest.empty()) return {path.text.ends_with('/') ? Goal::none : path.goal};
  for (size_t climbs = 0; !rest.empty();) {
    const std::string_view next = take_name(rest);
    if (next == "..") {
      climbs++;
    } else if (next != ".") {
      return {next.size() > kMaxName ? Goal::none : Goal::pass_through, climbs};
    }
  }
  return {Goal::none};
}

std::vector<Occurrence> occurrences(std::span<const CallPath> paths, std::string_view name) {
  std::vector<Occurrence> found;
  for (const CallPath& path : paths) {
    for (std::string_view rest = path.text; !rest.empty();) {
      if (take_name(rest) == name) found.emplace_back(before(rest, path)).rest = rest;
    }
  }
  return found;
}

bool are_source_and_target(std::span<const Occurrence> places) {
  return places.size() == 2 && places[1].rest.empty() && places[1].goal != Goal::pass_through &&
         (places[0].goal == Goal::rename_source || places[0].goal == Goal::link_source);
}

bool goes_on(const Occurrence& place, const Lookup& lookup) {
  const Inode &found = lookup.found, &source = lookup.previous;
  const bool absent = found.ino == Ino::none;
  // The kernel itself refuses to move a folder into itself.
  const bool may_receive = std::ranges::count(lookup.lineage, source.ino) == 0;
  // And to truncate a program that is running.
  const bool reaches_truncation = found.is_file() && !(found.mode & (S_IXUSR | S_IXGRP | S_IXOTH));
  switch (place.goal) {
    case Goal::none:
      return false;
    case Goal::pass_through:  // climbing further might leave the mount
      return found.is_folder() && place.climbs <= lookup.lineage.size();
    case Goal::create:
      return absent;
    case Goal::truncate:
      return reaches_truncation;
    case Goal::link_source:
      return found.is_file();
    case Goal::create_or_truncate:
      return absent || reaches_truncation;
    case Goal::remove_file:
      return !absent && !found.is_folder();
    case Goal::remove_folder:
      return found.is_folder();
    case Goal::set_attributes:
      return !absent && !found.is_symlink();
    case Goal::rename_source:
      return !absent;
    case Goal::rename_new_target:
      return absent && may_receive;
    case Goal::rename_target:
      if (absent) return may_receive;
      return !found.is_folder() && !source.is_folder() && found.ino != source.ino;
  }
  return false;
}

}  // namespace

bool call_goes_on(std::span<const CallPath> paths, const Lookup& lookup) {
  std::vector<Occurrence> places = occurrences(paths, lookup.name);
  // In `mv a/x b/x` the source comes first.
  if (are_source_and_target(places)) {
    if (lookup.may_be_repeat) return false;
    places.erase(places.begin() + !lookup.met_before);
  }
  return !places.empty() &&
         std::ranges::all_of(places, [&](const Occurrence& at) { return goes_on(at, lookup); });
}

bool may_leave_guesses_open(std::span<const CallPath> paths, bool some_confirmed) {
  if (paths.empty()) return false;
  const CallPath& last =
      paths[paths[0].goal == Goal::rename_source || paths[0].goal == Goal::link_source];
  const std::vector<Occurrence> places =
      occurrences(paths, std::string_view(last.text).substr(last.text.rfind('/') + 1));
  if (are_source_and_target(places)) return !some_confirmed;
  return last.goal != Goal::create || places.size() == 1;
}

std::string names_after(std::span<const CallPath> paths, std::string_view name) {
  const std::vector<Occurrence> places = occurrences(paths, name);
  std::string names;
  for (std::string_view rest = places.empty() ? "" : places[0].rest; !rest.empty();) {
    const std::string_view next = take_name(rest);
    if (next == ".." || next.size() > kMaxName) break;
    if (next != ".") names.append(names.empty() ? "" : "/").append(next);
  }
  return names;
}

std::vector<size_t> heights_of(std::string_view path, std::span<const CallPath> symlinks) {
  if (path.starts_with('/')) return {0};
  std::vector<size_t> heights;
  size_t height = 0, depth = 0;
  const auto follow = [&](std::string_view rest) {
    while (!rest.empty()) {
      const std::string_view name = take_name(rest);
      if (name == ".") continue;
      // Any name may be a symlink, which may lead nowhere deeper.
      if (name != ".." || !symlinks.empty()) heights.push_back(height);
      if (name != "..") {
        depth += symlinks.empty();
      } else if (depth > 0) {
        depth--;
      } else {
        height++;
      }
    }
  };
  follow(path);
  for (const CallPath& target : symlinks) follow(target.text);
  heights.push_back(height);
  return heights;
}

bool starts_with_dots(std::string_view path) {
  const std::string_view name = take_name(path);
  return name == "." || name == "..";
}

bool stays_in_place(std::string_view path) {
  while (take_name(path) == ".") {
    if (path.empty()) return true;
  }
  return false;
}

bool is_searched_for_dots(std::span<const CallPath> paths, std::string_view name) {
  const std::vector<Occurrence> places = occurrences(paths, name);
  return std::ranges::none_of(places, &std::string_view::empty, &Occurrence::rest) &&
         std::ranges::any_of(places, starts_with_dots, &Occurrence::rest);
}

Goal goal_behind_symlink(std::span<const CallPath> paths, std::string_view name) {
  const std::vector<Occurrence> places = occurrences(paths, name);
  const bool passes =
      places.size() == 1 && places[0].goal == Goal::pass_through && places[0].climbs == 0;
  return passes ? Goal::pass_through : Goal::none;
}

}  // namespace ahead::client::mount
