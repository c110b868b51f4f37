#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "runtime/linux/net/tls_connection.h"

namespace ridgeway {

// Accepts and dials a node's TCP connections and runs their TLS handshakes, which take most of a
// millisecond each, off the node's loop.
class HandshakeThread final : private TlsConnection::Handler, private LinuxEventLoop::Watcher {
 public:
  // Runs on the node's loop, never after the destructor. `connection` is established and detached,
  // or null after a failure.
  using Callback =
      std::function<void(std::unique_ptr<TlsConnection> connection, const ConnectionError& error)>;

  HandshakeThread(LinuxEventLoop& node_loop, std::unique_ptr<LinuxEventLoop> thread_loop,
                  TlsContext context, Descriptor listener, size_t max_handshake_count);
  ~HandshakeThread() override;

  // Starts the thread. `on_accepted` gets only established connections.
  void Start(Callback on_accepted);

  void DialPeer(const Address& peer, DialOptions options, Callback callback);

  // Sets the nodes from which each Referral is drawn.
  void SetMemberAddresses(std::vector<Address> addresses);

  // Sets the answer to kLabelQuery.
  void SetClusterLabel(const ClusterLabel& label);

  CertificateVerifier& GetVerifier() const { return context_.verifier(); }
  Duration GetCpuTime();  // Requires Start.
  uint64_t GetSuccessCount() const { return success_count_; }
  uint64_t GetFailureCount() const { return failure_count_; }

 private:
  struct Handshake {
    std::unique_ptr<TlsConnection> connection;
    Callback callback;  // Empty for an accepted connection.
  };

  void OnReady(uint32_t events) override;
  void OnEstablished(TlsConnection& connection) override;
  void OnClosed(TlsConnection& connection, const ConnectionError& error) override;
  TlsConnection& AddHandshake(OpenSslPointer<SSL> session, Callback callback);
  void SendReferral(const Descriptor& socket);
  bool TryAnswerLabelQuery(const Descriptor& socket);
  void PauseAccepting();
  void ResumeAccepting();

  LinuxEventLoop& node_loop_;
  const std::unique_ptr<LinuxEventLoop> loop_;
  const TlsContext context_;
  const Descriptor listener_;
  const size_t max_handshake_count_;
  // The limit excludes dials: two nodes that dial many peers must still accept each other.
  size_t accepted_count_ = 0;
  Callback on_accepted_;
  absl::flat_hash_map<TlsConnection*, Handshake> handshakes_;
  std::vector<Address> member_addresses_;
  ClusterLabel label_;
  Timer resume_timer_;
  std::atomic<uint64_t> success_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  CallbackGuard guard_;
  std::thread thread_;
};

}  // namespace ridgeway
