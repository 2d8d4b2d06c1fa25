#pragma once

#include <span>
#include <string_view>

namespace ahead::tools {

// `ahead run` and `ahead shell`. Returns the exit status.
int run_command(std::string_view command, std::span<char*> words);
// `ahead shell` for a shell in /bin, which gets all the words. /etc/passwd has no room for options.
int run_login_shell(std::string_view name, bool is_login, std::span<char*> words);
// `ahead --log-in SHELL WORDS` becomes that shell, with a dash before its name, as `login` does.
// tcsh refuses -l beside any other word, such as the -c of `su -`.
inline constexpr char kLogInCommand[] = "--log-in";
int log_in(char** words);

}  // namespace ahead::tools
