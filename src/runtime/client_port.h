#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/address.h"
#include "base/feature_version.h"
#include "base/ids.h"
#include "base/time.h"
#include "runtime/principal.h"

namespace ridgeway {

// All that a node needs to answer a frame, at any later time.
struct ClientOrigin {
  Address address;
  uint64_t connection_id = 0;                   // 0 for a datagram.
  const Principal* principal = nullptr;         // Lives as long as this origin.
  std::array<uint8_t, 64> session{};            // Private to the ClientPort.
  std::shared_ptr<const void> principal_owner;  // Null if the ClientPort never frees `principal`.
  uint8_t feature_version = kOldestFeatureVersion;  // The newest that the client supports.
  // Another credential floods the frame's queue, and this frame has not waited there. So its delay
  // says nothing about the overload, and its sender need not slow down. See FloodDetector.
  bool bypasses_flood = false;

  // The version to pass to another node with a frame. That node may know none above the cluster's.
  uint8_t GetForwardedVersion(uint32_t cluster_version) const {
    return static_cast<uint8_t>(std::min<uint32_t>(feature_version, cluster_version));
  }

  bool operator==(const ClientOrigin&) const = default;
};

// A node's endpoint for client frames, over datagrams and over TCP. Only authenticated frames reach
// the handler. Frames may be lost, duplicated and reordered.
class ClientPort {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;

    // `frame` is valid during the call. `arrival` is when the kernel queued it.
    virtual void OnClientFrame(GroupId destination, const ClientOrigin& origin,
                               std::string_view frame, TimePoint arrival) = 0;
  };

  virtual ~ClientPort() = default;

  virtual void SetHandler(Handler* handler) = 0;

  // Gives `destination` its own kernel receive queue. Each queue is read by its own Job, so a flood
  // for one shard neither delays nor displaces another's datagrams. Destinations without a queue
  // share one.
  virtual void OpenQueue(GroupId destination) = 0;
  virtual void CloseQueue(GroupId destination) = 0;

  // Queues `frame` for the flush that ends this loop iteration. A frame that exceeds one datagram
  // travels as a train of datagrams, up to kMaxReplyFrameBytes. Over TCP the limit is
  // kMaxStreamFrameBytes.
  virtual void Send(const ClientOrigin& origin, std::string_view frame) = 0;

  // Returns true while the client has not read the earlier replies on the TCP connection of
  // `origin`. The caller then refuses requests instead of queueing more answers.
  virtual bool IsCongested(const ClientOrigin& origin) const = 0;
};

}  // namespace ridgeway
