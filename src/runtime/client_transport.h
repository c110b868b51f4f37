#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "ridgeway/status.h"
#include "runtime/cluster_label.h"

namespace ridgeway {

class HostCache;

// The result of a transport's search for its cluster.
struct ClusterChoice {
  enum class Change : uint8_t {
    kNone,
    kCorrection,  // No node of the previous cluster has answered, but the host's cache has.
    kSuccessor,   // The previous cluster is gone, and this one has restored its backup.
  };

  Change change = Change::kNone;
  std::vector<Address> seeds;
  std::vector<Address> responsive_seeds;
};

// One client's endpoint: its datagram socket, its ticket, and TCP connections on demand. It obtains
// and renews the ticket by itself, and holds a bounded number of frames until it has one. Frames
// may be lost, duplicated and reordered. A held frame for kNodeService may go to another node.
// All frames go to one cluster: a node of any other is unreachable.
class ClientTransport {
 public:
  enum class Delivery : uint8_t {
    kDatagram,  // TCP instead if the frame exceeds kMaxDatagramFrameBytes or UDP is blocked.
    kStream,    // Always TCP.
  };

  class Handler {
   public:
    virtual ~Handler() = default;

    // `frame` is a complete reply frame, valid during the call.
    virtual void OnFrame(const Address& node, std::string_view frame) = 0;

    // `node` refused a datagram or a connection. Only a hint: it is not authenticated.
    virtual void OnUnreachable(const Address& node) = 0;

    // `node` rejected the client's credentials, or the client those of `node`. Other nodes may
    // still work.
    virtual void OnAuthenticationFailure(const Address& node, const Status& error) = 0;

    // The transport has dropped the frames for kNodeService that waited for `choice`, and after a
    // change or an error all frames. After an error, the next frame starts another search.
    virtual void OnClusterChosen(const Result<ClusterChoice>& /*choice*/) {}

    // Returns the addresses at which the client has known nodes of its cluster.
    virtual std::vector<Address> GetKnownNodes() const { return {}; }

    // While this is false, datagrams may stay unread until the next one arrives.
    virtual bool AwaitsReplies() const { return true; }

    // Starts to load the memory that OnFrame uses, while the transport reads its socket.
    virtual void PrefetchReplyState() const {}
  };

  virtual ~ClientTransport() = default;

  virtual void SetHandler(Handler* handler) = 0;

  // The first ticket comes from a node that the most responsive of `nodes` and the next frame's
  // node refers to.
  virtual void SetTicketSources(const std::vector<Address>& /*nodes*/) {}

  // `node` has not answered for some time, whatever other nodes do. If only its datagrams are
  // blocked, later frames to it use TCP.
  virtual void ReportUnresponsive(const Address& /*node*/) {}

  // Returns kNoCluster until the choice of the cluster is final. Any thread may call it, and so may
  // a forked child.
  virtual ClusterLabel GetConfirmedLabel() const { return {}; }

  // Before the first frame: continues in the cluster of another transport. Unless `is_final`, a
  // majority of all seeds, the silent ones included, can choose another.
  virtual void InheritCluster(const ClusterLabel& /*label*/, bool /*is_final*/) {}

  // Call it when Handler::GetKnownNodes gains `node`.
  virtual void AddKnownNode(const Address& /*node*/) {}

  // Loses the frames that wait for a ticket or a handshake, if `is_dropped` accepts them. Also
  // closes each connection whose frames wait for space in its socket, and returns the nodes of
  // those.
  using FramePredicate = absl::FunctionRef<bool(std::string_view frame)>;
  virtual std::vector<Address> DropUnsentFrames(FramePredicate /*is_dropped*/) { return {}; }

  // Returns false if a frame may have to wait for a handshake.
  virtual bool CanSendDatagrams() const { return true; }

  // No frame since the result was sent with credentials that have been replaced by renewed ones.
  virtual TimePoint GetLastUseOfFormerCredentials() const { return TimePoint::min(); }

  // Names a node that was recently refused for its cluster or incarnation, if there is one.
  virtual std::string DescribeRefusedNode() const { return {}; }

  // Returns null if the client shares nothing with the other clients of its host.
  virtual HostCache* GetHostCache() { return nullptr; }

  // Starts to load the memory that Send reads.
  virtual void PrefetchState() const {}

  // Never calls the handler.
  virtual void Send(const Address& node, GroupId destination, std::string_view frame,
                    Delivery delivery) = 0;
};

}  // namespace ridgeway
