// A staging name has digits for the file's name, for the source's version, and random ones. Another
// transfer may be replacing the same file. This way no name ever leads to a second file, which
// would be renamed in place of the first, and all who write to one file write the same bytes.
#pragma once

#include "tools/transfer/tree.h"

namespace ahead::tools {

std::string new_staging_name(const TreeEntry& source);
// A folder is resumed whatever has changed in it, so it has only one.
std::string staging_name_of_folder(const TreeEntry& source);
// How all those for that name begin, and all those for that version.
std::string stem_for_name(const TreeEntry& source);
std::string stem_for_version(const TreeEntry& source);
std::string_view name_stem_of(std::string_view staging_name);

}  // namespace ahead::tools
