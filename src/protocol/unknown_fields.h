#pragma once

#include <google/protobuf/message.h>

#include "ridgeway/status.h"

namespace ridgeway {

// Fails with version_mismatch if `message` has, at any depth, a field or an enum value that this
// release does not know. A replica that applied such a command would diverge from those that know
// it. A reserved field number belongs to an earlier release, and passes.
Status CheckFieldsAreKnown(const google::protobuf::Message& message);

}  // namespace ridgeway
