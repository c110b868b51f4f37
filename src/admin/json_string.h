#pragma once

#include <string>
#include <string_view>

#include "ridgeway/status.h"

// JSON strings for arbitrary bytes. A byte 0xXY that is not part of valid UTF-8 is the escape
// \udcXY, as in PEP 383, so Python's os.fsencode(json.loads(text)) returns the original bytes. The
// JSON libraries refuse such unpaired surrogates, which is why these functions exist.
namespace ridgeway {

// Appends `bytes` in double quotes. Control characters, DEL and C1 too, are escaped, so the result
// is safe on a terminal.
void AppendJsonString(std::string_view bytes, std::string& output);
std::string FormatJsonString(std::string_view bytes);

// The inverse. `text` is what stands between the quotes.
Result<std::string> UnescapeJsonString(std::string_view text);

}  // namespace ridgeway
