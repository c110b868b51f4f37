#include "runtime/linux/server/address_validator.h"

#include <algorithm>
#include <utility>

namespace ridgeway {
namespace {

constexpr size_t kMaxSourceCount = 3000;

// The minimum also bounds the number of replies that TakeReplies searches.
size_t GetChargedBytes(std::string_view frame) { return std::max<size_t>(frame.size(), 4096); }

}  // namespace

void AddressValidator::AddCredit(const Address& source, size_t request_bytes) {
  if (credit_bytes_.size() == kMaxSourceCount) {
    previous_credit_bytes_ = std::exchange(credit_bytes_, {});
  }
  credit_bytes_[source] += kMaxAmplification * request_bytes;
}

bool AddressValidator::SpendCredit(const Address& source, size_t reply_bytes,
                                   size_t reserved_bytes) {
  for (CreditTable* table : {&previous_credit_bytes_, &credit_bytes_}) {
    const auto credit = table->find(source);
    if (credit == table->end() || credit->second < reply_bytes + reserved_bytes) continue;
    credit->second -= reply_bytes;
    return true;
  }
  return false;
}

void AddressValidator::WithholdReply(const ClientOrigin& origin, std::string_view frame) {
  withheld_replies_.push_back({origin, std::string(frame)});
  withheld_bytes_ += GetChargedBytes(frame);
  while (withheld_bytes_ > kMaxWithheldBytes) {
    withheld_bytes_ -= GetChargedBytes(withheld_replies_.front().frame);
    withheld_replies_.pop_front();
  }
}

std::vector<AddressValidator::WithheldReply> AddressValidator::TakeReplies(const Address& source) {
  AddCredit(source, kMaxWithheldBytes);
  std::vector<WithheldReply> replies;
  for (auto reply = withheld_replies_.begin(); reply != withheld_replies_.end();) {
    if (reply->origin.address != source) {
      ++reply;
      continue;
    }
    withheld_bytes_ -= GetChargedBytes(reply->frame);
    replies.push_back(std::move(*reply));
    reply = withheld_replies_.erase(reply);
  }
  return replies;
}

}  // namespace ridgeway
