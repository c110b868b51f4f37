#pragma once

#include "runtime/security/credentials.h"

// Credentials are issued offline, so a serial number must itself show whether it is mistyped, and
// whether its holder is a node.
namespace ridgeway {

enum class SerialKind : uint8_t {
  kInvalid,    // No authority issues it.
  kUnchecked,  // From before feature version 5: any odd number of 33 to 63 bits.
  kNode,
  kOtherRole,
};

SerialKind ClassifySerial(SerialNumber serial);

// The result becomes kInvalid if one decimal digit is wrong or missing, if two adjacent ones are
// swapped, or if it is rounded to a double.
SerialNumber GenerateSerial(Role role);

}  // namespace ridgeway
