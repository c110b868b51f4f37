#include "runtime/linux/client/shared_ticket.h"

#include "runtime/linux/net/stream_message.h"

namespace ridgeway {
namespace {

// An IssuedTicket, and then an array of SerialNumber.
constexpr std::string_view kRecordName = "ticket";

}  // namespace

bool HasSharedTicket(HostCache& cache, Duration max_age) {
  const std::optional<HostCache::Record> record = cache.Load(kRecordName);
  return record && record->age <= max_age;
}

std::optional<IssuedTicket> LoadSharedTicket(HostCache& cache, CertificateVerifier& verifier) {
  const std::optional<HostCache::Record> record = cache.Load(kRecordName);
  if (!record) return std::nullopt;
  ByteReader reader(record->value);
  auto ticket = reader.ReadFixed<IssuedTicket>();
  AddRevokedNodes(reader, verifier);
  if (record->age >= ticket.lifetime_ms * 1ms ||
      verifier.GetRevokedCount() != reader.remaining().size() / sizeof(SerialNumber)) {
    return std::nullopt;
  }
  ticket.lifetime_ms -= record->age / 1ms;
  return ticket;
}

void StoreSharedTicket(const IssuedTicket& ticket, const CertificateVerifier& verifier,
                       HostCache& cache) {
  if (const std::optional<HostCache::Record> record = cache.Load(kRecordName)) {
    ByteReader reader(record->value);
    reader.ReadRaw(sizeof(ticket));
    while (!reader.empty()) {
      if (!verifier.IsRevoked(reader.ReadFixed<SerialNumber>())) return;
    }
  }
  std::string value(ViewBytes(ticket));
  for (const SerialNumber serial : verifier.GetRevokedSerials()) AppendFixed(serial, value);
  cache.Store(kRecordName, value);
}

}  // namespace ridgeway
