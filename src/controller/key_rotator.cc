#include "controller/key_rotator.h"

#include <fmt/format.h>

#include "runtime/ticket_lifetime.h"

namespace ridgeway {
namespace {

// A new key issues nothing until every node has had time to learn it.
constexpr Duration kActivationDelay = 5s;
constexpr std::chrono::seconds kOldKeyLifetime = 9h;  // Longer than a ticket's.
constexpr std::chrono::seconds kRotationInterval = 24h;
// A key whose creation time is further in the future is replaced, because its age is unknown.
constexpr std::chrono::seconds kMaxCreationLead = 1h;
constexpr int kMaxKeyCount = 16;

int64_t GetWallTimeSeconds(const ControllerContext& context) {
  return context.time.GetWallTime(context.loop.Now()) / 1s;
}

// A key has issued no ticket since its successor was created.
int CountExpiredKeys(const pb::ClusterSettings& settings, int64_t wall_time_s,
                     Duration time_since_activation) {
  int count = settings.ticket_keys_size() - 1;
  while (count > 0 &&
         wall_time_s - settings.ticket_keys(count).created_at_s() <= kOldKeyLifetime.count()) {
    --count;
  }
  const bool has_unused_initial_key =
      settings.ticket_keys(0).secret().empty() &&
      time_since_activation > kActivationDelay + kInitialKeyTicketLifetime;
  return std::max(count, has_unused_initial_key ? 1 : 0);
}

}  // namespace

KeyRotator::KeyRotator(const ControllerContext& context, MapEditor& editor)
    : context_(context), editor_(editor), activation_time_(context.loop.Now() + kActivationDelay) {}

void KeyRotator::AddKey(bool retire_previous, std::string_view reason) {
  PutNewKey(editor_.map().settings(), retire_previous, reason);
}

Status KeyRotator::CheckKeyLimit() const {
  if (editor_.map().settings().ticket_keys_size() < kMaxKeyCount) return {};
  return Status(
      ErrorCode::kNoSpace,
      fmt::format("{} ticket keys are still valid; wait up to {} hours, or pass --retire-previous",
                  kMaxKeyCount, kOldKeyLifetime / 1h));
}

void KeyRotator::PutNewKey(pb::ClusterSettings settings, bool retire_previous,
                           std::string_view reason) {
  const uint32_t newest_id = settings.ticket_keys().rbegin()->id();
  if (retire_previous) {
    settings.clear_ticket_keys();
    settings.set_issuing_key_id(newest_id + 1);
  } else if (newest_id != settings.issuing_key_id()) {
    return;
  }
  pb::TicketKey& key = *settings.add_ticket_keys();
  key.set_id(newest_id + 1);
  key.set_secret(context_.generate_ticket_secret());
  key.set_created_at_s(GetWallTimeSeconds(context_));
  if (settings.ticket_keys_size() > kMaxKeyCount) {
    settings.mutable_ticket_keys()->DeleteSubrange(0, 1);
  }
  editor_.PutSettings(std::move(settings));
  editor_.RecordEvent("ticket_key_added", fmt::format("key {}", newest_id + 1),
                      std::string(reason));
  activation_time_ = context_.loop.Now() + kActivationDelay;
}

// Once the revocations are committed, this node has closed its connections to the revoked nodes,
// and each node that relays the new key will have done so before.
void KeyRotator::ReplaceExposedKeys(const pb::ClusterSettings& committed) {
  pb::ClusterSettings settings = editor_.map().settings();
  if (committed.revoked_node_serials_size() != settings.revoked_node_serials_size()) return;
  settings.set_are_ticket_keys_exposed(false);
  PutNewKey(std::move(settings), /*retire_previous=*/true, "a node's credentials were revoked");
}

void KeyRotator::Advance(const pb::ClusterSettings& committed, bool has_log_space) {
  const pb::ClusterSettings& current = editor_.map().settings();
  if (current.are_ticket_keys_exposed()) return ReplaceExposedKeys(committed);
  const pb::TicketKey& newest = *current.ticket_keys().rbegin();
  const std::chrono::seconds age(GetWallTimeSeconds(context_) - newest.created_at_s());
  if (newest.id() != current.issuing_key_id()) {
    if (context_.loop.Now() < activation_time_) return;
    pb::ClusterSettings settings = current;
    settings.set_issuing_key_id(newest.id());
    editor_.PutSettings(std::move(settings));
  } else if (newest.secret().empty()) {
    AddKey(/*retire_previous=*/false, "the initial key is in the nodes' credentials files");
  } else if (const int count = CountExpiredKeys(current, GetWallTimeSeconds(context_),
                                                context_.loop.Now() - activation_time_);
             count > 0) {
    pb::ClusterSettings settings = current;
    settings.mutable_ticket_keys()->DeleteSubrange(0, count);
    editor_.PutSettings(std::move(settings));
  } else if (has_log_space && (age > kRotationInterval || age < -kMaxCreationLead)) {
    AddKey(/*retire_previous=*/false, "daily rotation");
  }
}

}  // namespace ridgeway
