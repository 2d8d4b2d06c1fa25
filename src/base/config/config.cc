#include "base/config/config.h"

#include <toml++/toml.h>

#include <cctype>
#include <cerrno>
#include <filesystem>
#include <set>

#include "base/fd.h"
#include "base/limits.h"
#include "base/log.h"
#include "base/units.h"

namespace ahead::inline base {

namespace {

// Each of these would pass for the name of a directory beside the file.
const char* slip_in(const std::string& path) {
  if (path.empty()) return "must not be empty";
  if (path.starts_with(' ') || path.ends_with(' ')) return "begins or ends with a space";
  if (path.starts_with('$') || path.find("/$") != path.npos)
    return "has a variable, which is not expanded: write the path out, or begin it with ~/";
  if (path.starts_with('~') && !(path + "/").starts_with("~/"))
    return "may begin with ~/, but not with ~USER: write the path out";
  return nullptr;
}

// The parser says what it expected, which is no help where the cause cannot be seen in an editor.
std::string explain(const toml::parse_error& error, const std::string& text) {
  if (text.find('\0') != std::string::npos)
    return "it is not UTF-8 text, and may have been saved as UTF-16 or \"Unicode\": save it as "
           "UTF-8";
  std::istringstream lines(text);
  std::string line;
  for (size_t number = 0; number < error.source().begin.line; number++) std::getline(lines, line);
  if (line.ends_with('\r')) line.pop_back();
  constexpr const char* kCurly = "a curly quotation mark: type a straight one";
  constexpr std::pair<const char*, const char*> kLookalikes[] = {
      {"\r", "a carriage return without a line feed: save the file with Unix or Windows line ends"},
      {"\u00a0", "a no-break space: type a plain one"},
      {"\u200b", "a zero-width space: type the line again"},
      {"\u2018", kCurly},
      {"\u2019", kCurly},
      {"\u201c", kCurly},
      {"\u201d", kCurly}};
  for (const auto& [character, what] : kLookalikes) {
    if (line.find(character) != std::string::npos) return concat("this line has ", what);
  }
  return concat(error.description(), ", in `", line, "`");
}

}  // namespace

struct ConfigFile::State {
  std::string path;
  toml::table root;
  std::set<std::string> known;
  std::optional<Error> mistake;

  const toml::node* take(const std::string& key) {
    known.insert(key);
    return root.at_path(key).node();
  }

  Error error_at(const toml::node* node, const std::string& what) const {
    const std::string line = node ? concat(":", node->source().begin.line) : "";
    return {EINVAL, concat(path, line, ": ", what)};
  }

  bool knows_a_key_in(const std::string& prefix) const {
    const auto next = known.lower_bound(prefix);
    return next != known.end() && next->starts_with(prefix);
  }

  Status check_known(const toml::table& table, const std::string& prefix) const {
    for (const auto& [name, node] : table) {
      const std::string key = concat(prefix, name.str());
      if (known.contains(key)) continue;
      if (!node.is_table() || !knows_a_key_in(key + ".")) {
        return error_at(&node, "unknown key '" + key + "'");
      }
      AHEAD_TRY(check_known(*node.as_table(), key + "."));
    }
    return {};
  }
};

std::string with_home(const std::string& path) {
  const char* home = std::getenv("HOME");
  return home && (path + "/").starts_with("~/") ? home + path.substr(1) : path;
}

Result<ConfigFile> ConfigFile::open(const std::string& given) {
  const std::string path = with_home(given);
  auto text = read_file(path);
  AHEAD_TRY(text);
  ConfigFile file;
  try {
    file.state_ = std::make_shared<State>(State{.path = path, .root = toml::parse(*text)});
  } catch (const toml::parse_error& error) {
    return Error{EINVAL, concat(path, ":", error.source().begin.line, ": ", explain(error, *text))};
  }
  return file;
}

bool ConfigFile::has(const std::string& key) const { return !!state_->root.at_path(key); }

void ConfigFile::read(const std::string& key, std::string& value) {
  const toml::node* node = state_->take(key);
  if (!node) return;
  if (!node->is_string()) return reject(key, "must be text in quotes");
  value = node->as_string()->get();
}

void ConfigFile::read(const std::string& key, bool& value) {
  const toml::node* node = state_->take(key);
  if (!node) return;
  if (!node->is_boolean()) return reject(key, "must be true or false");
  value = node->as_boolean()->get();
}

void ConfigFile::read(const std::string& key, std::vector<std::string>& values) {
  const toml::node* node = state_->take(key);
  if (!node) return;
  const toml::array* items = node->as_array();
  if (!items || !(items->empty() || items->is_homogeneous(toml::node_type::string))) {
    return reject(key, R"(must be a list such as ["a", "b"])");
  }
  values.clear();
  for (const toml::node& item : *items) values.push_back(item.as_string()->get());
}

void ConfigFile::read_size(const std::string& key, uint64_t& bytes) {
  const toml::node* node = state_->take(key);
  if (!node) return;
  const std::string text =
      node->is_integer() ? concat(node->as_integer()->get()) : node->value_or("");
  const auto size = parse_size(text);
  if (!size) return reject(key, R"(must be a size such as "32MiB")");
  // Whoever writes 64 means MiB or GiB, and would get 64 bytes.
  if (*size > 0 && *size < 64 * kKiB && std::isdigit(static_cast<unsigned char>(text.back())))
    return reject(key, concat("needs a unit, as in \"", text, "MiB\""));
  bytes = *size;
}

void ConfigFile::read_path(const std::string& key, std::string& path) {
  namespace stdfs = std::filesystem;
  read(key, path);
  if (!has(key)) return;
  if (const char* const slip = slip_in(path)) return reject(key, slip);
  path = (stdfs::absolute(state_->path).parent_path() / with_home(path)).lexically_normal();
}

void ConfigFile::reject(const std::string& key, const std::string& why) {
  const toml::node* node = state_->take(key);
  if (!state_->mistake) state_->mistake = state_->error_at(node, "'" + key + "' " + why);
}

Status ConfigFile::finish() const {
  AHEAD_TRY(state_->check_known(state_->root, ""));
  if (state_->mistake) return *state_->mistake;
  return {};
}

bool ConfigFile::expect(const std::string& key) {
  if (!has(key)) reject(key, "is missing");
  return has(key);
}

std::optional<uint64_t> ConfigFile::count(const std::string& key, uint64_t most) {
  const toml::node* node = state_->take(key);
  if (!node) return std::nullopt;
  const int64_t number = node->value_exact<int64_t>().value_or(-1);
  if (number >= 0 && static_cast<uint64_t>(number) <= most) return number;
  reject(key, concat("must be a whole number from 0 to ", most));
  return std::nullopt;
}

std::optional<std::chrono::nanoseconds> ConfigFile::duration(const std::string& key) {
  const toml::node* node = state_->take(key);
  if (!node) return std::nullopt;
  if (auto time = parse_duration(node->value_or(""))) return *time;
  reject(key, R"(must be a duration such as "60ms" or "30s")");
  return std::nullopt;
}

}  // namespace ahead::inline base
