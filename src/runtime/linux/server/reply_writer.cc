#include "runtime/linux/server/reply_writer.h"

namespace ridgeway {

void ReplyWriter::AddReply(const ReplyEnvelope& envelope, std::string_view payload) {
  const ReplyContext& context = envelope.context;
  const size_t fragment_count = CountFragments(payload);
  ReplyHeader header{.type = envelope.type,
                     .fragment_count = static_cast<uint8_t>(fragment_count),
                     .reply_id = envelope.reply_id,
                     .address_token = context.missing_token};
  for (size_t first = 0; first < fragment_count; first += kMaxSegmentCount) {
    const size_t count = std::min(fragment_count - first, kMaxSegmentCount);
    const std::string_view part = payload.substr(first * kFragmentBytes, count * kFragmentBytes);
    char* const output = batch_.AddDatagrams(envelope.destination, context.local_address,
                                             part.size() + count * GetDatagramSize<ReplyHeader>(0));
    for (size_t index = 0; index < count; ++index, ++header.fragment_index) {
      header.nonce = nonces_.GenerateNonce();
      SealDatagram(context.session_key, header, part.substr(index * kFragmentBytes, kFragmentBytes),
                   output + index * kMaxDatagramBytes);
    }
  }
}

}  // namespace ridgeway
