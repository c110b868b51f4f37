#pragma once

namespace ridgeway {

// Opens /dev/null for each of the descriptors 0 to 2 that is closed, so that no file gets its
// number and receives the program's messages. Reading a closed standard input, or writing a closed
// standard output, still fails. Call it first in a program. Exits if it cannot open /dev/null.
void ReserveStandardDescriptors();

}  // namespace ridgeway
