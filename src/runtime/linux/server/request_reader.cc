#include "runtime/linux/server/request_reader.h"

#include <algorithm>
#include <span>

namespace ridgeway {
namespace {

// The kernel timestamps datagrams with the wall clock. This bounds the effect of a clock step.
constexpr Duration kMaxQueueDelay = 10s;

}  // namespace

void RequestReader::ReadBatch(const Descriptor& socket, RequestBatch& batch) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const size_t count = received_.Receive(socket);
  batch.summary = {.datagram_count = count};
  batch.io_time = {};
  batch.requests.clear();
  batch.used_bytes = 0;
  if (count == 0) return;
  receive_time_ = std::chrono::steady_clock::now();
  receive_wall_time_ = std::chrono::system_clock::now().time_since_epoch();
  batch.summary.min_delay = receive_time_ - GetArrivalTime(count - 1);
  if (!ReceiveQueue::IsStale(batch.summary)) {
    // After the receive, so that the keys include that of any ticket which this node has issued.
    deriver_.SetKeys(access_control_.ShareTicketKeys());
    for (size_t index = 0; index < count; ++index) OpenRequest(index, batch);
    batch.summary.credential_keys = {batch.credential_keys.data(), batch.requests.size()};
  }
  batch.io_time = std::chrono::steady_clock::now() - start_time;
}

// Appends nothing to `batch` if the datagram is malformed or fails authentication.
void RequestReader::OpenRequest(size_t index, RequestBatch& batch) {
  const std::string_view datagram = received_.GetDatagram(index);
  const auto header = ParseHeader<RequestHeader>(datagram);
  if (!header) return;
  const std::optional<SecretKey> session_key = deriver_.DeriveSessionKey(header->ticket);
  if (!session_key) return;
  const SecretKey client_key = DeriveKey(*session_key, header->salt);
  const std::span<char, kMaxDatagramBytes> output(&batch.buffer[batch.used_bytes],
                                                  kMaxDatagramBytes);
  auto payload = OpenDatagram(client_key, *header, datagram, output);
  if (payload && header->type == DatagramType::kPaddedRequestFrame) {
    payload = RemovePadding(*payload);
  }
  if (!payload) return;

  const Address source = received_.GetSource(index);
  const AddressToken token = deriver_.GetKeys().ComputeAddressToken(source);
  const bool has_token = std::ranges::count(header->address_tokens, token) > 0;
  batch.used_bytes += payload->size();
  std::memcpy(&batch.credential_keys[batch.requests.size()], header->ticket.credential_id.data(),
              sizeof(CredentialKey));
  batch.requests.push_back({.arrival = GetArrivalTime(index),
                            .payload = *payload,
                            .context = {.session_key = client_key,
                                        .missing_token = has_token ? 0 : token,
                                        .local_address = FindLocalAddress(index),
                                        .is_for_writes = header->queue_class != QueueClass::kRead},
                            .ticket = header->ticket,
                            .destination = header->destination,
                            .source = source,
                            .datagram_bytes = static_cast<uint16_t>(datagram.size()),
                            .type = header->type,
                            .oldest_feature_version = header->feature_version,
                            .newest_feature_version = GetNewestClientVersion(*header)});
}

Address RequestReader::FindLocalAddress(size_t index) {
  SocketAddress local{};
  if (const auto ipv4 = received_.FindControl<in_pktinfo>(index, IPPROTO_IP, IP_PKTINFO)) {
    local.ipv4 = {.sin_family = AF_INET, .sin_addr = ipv4->ipi_spec_dst};
  } else if (auto ipv6 = received_.FindControl<in6_pktinfo>(index, IPPROTO_IPV6, IPV6_PKTINFO)) {
    local.ipv6.sin6_addr = ipv6->ipi6_addr;
  }
  return local.ToAddress();
}

TimePoint RequestReader::GetArrivalTime(size_t index) {
  const auto timestamp = received_.FindControl<timespec>(index, SOL_SOCKET, SCM_TIMESTAMPNS);
  if (!timestamp) return receive_time_;
  const Duration delay = receive_wall_time_ - timestamp->tv_sec * 1s - timestamp->tv_nsec * 1ns;
  return receive_time_ - std::clamp(delay, 0ns, kMaxQueueDelay);
}

}  // namespace ridgeway
