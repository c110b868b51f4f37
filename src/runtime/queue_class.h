#pragma once

#include <string_view>

#include "protocol/frame.h"
#include "protocol/request_id.h"
#include "protocol/required_entry.h"

namespace ridgeway {

// Each destination has one receive queue for each class, so that a flood of one delays no other.
enum class QueueClass : uint8_t { kRead, kWrite, kOverdueWrite };

// A frame has the class of its first request.
inline QueueClass GetQueueClass(std::string_view frame) {
  RemoveFramePrefix(frame);
  ByteReader reader(frame);
  if (!IsWrite(reader.ReadFixed<Operation>())) return QueueClass::kRead;
  return (reader.ReadVarint() & kRequestIdOverdueFlag) != 0 ? QueueClass::kOverdueWrite
                                                            : QueueClass::kWrite;
}

}  // namespace ridgeway
