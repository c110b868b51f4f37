#include "routing/hot_shard_table.h"

#include <algorithm>
#include <utility>

namespace ridgeway {
namespace {

constexpr size_t kBucketCount = std::tuple_size_v<HotShardDigest>;

size_t GetBucket(const ReadPlan& plan) { return plan.shard % kBucketCount; }

uint16_t HashPlan(const ReadPlan& plan) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t hash = (plan.version << 16 | plan.shard) * kMultiplier;
  return static_cast<uint16_t>((hash ^ hash >> 32) * kMultiplier >> 48);
}

// Omits the prefix that the IP address shares with that of `previous`.
void AppendAddress(const Address& address, const Address& previous, std::string& output) {
  const auto* const suffix = std::ranges::mismatch(address.ip, previous.ip).in1;
  AppendVarint(address.ip.end() - suffix, output);
  output.append(suffix, address.ip.end());
  AppendFixed(address.port, output);
}

Address ReadAddress(ByteReader& reader, const Address& previous) {
  Address address = previous;
  const std::string_view suffix = reader.ReadRaw(reader.ReadBoundedVarint(address.ip.size()));
  std::ranges::copy(suffix, address.ip.end() - suffix.size());
  address.port = reader.ReadFixed<uint16_t>();
  return address;
}

bool DecodeReadPlan(ByteReader& reader, TimePoint now, ReadPlan& plan) {
  plan.shard = reader.ReadBoundedVarint(kMaxShard);
  plan.version = reader.ReadVarint();
  plan.expiry = now + static_cast<int>(reader.ReadBoundedVarint(ReadPlan::kLifetime / 1ms)) * 1ms;
  plan.leader_weight = reader.ReadBoundedVarint(ReadPlan::kTotalWeight);
  plan.follower_weight = reader.ReadBoundedVarint(ReadPlan::kTotalWeight - plan.leader_weight);
  plan.targets.resize(reader.ReadBoundedVarint(ReadPlan::kMaxTargetCount));
  plan.follower_count = reader.ReadBoundedVarint(plan.targets.size());
  Address previous = plan.leader = ReadAddress(reader, {});
  for (Address& target : plan.targets) previous = target = ReadAddress(reader, previous);
  return reader.ok();
}

}  // namespace

void AppendReadPlan(const ReadPlan& plan, TimePoint now, std::string& output) {
  AppendVarint(plan.shard, output);
  AppendVarint(plan.version, output);
  AppendVarint(std::max(plan.expiry - now, 0ns) / 1ms, output);
  AppendVarint(plan.leader_weight, output);
  AppendVarint(plan.follower_weight, output);
  AppendVarint(plan.targets.size(), output);
  AppendVarint(plan.follower_count, output);
  AppendAddress(plan.leader, {}, output);
  Address previous = plan.leader;
  for (const Address& target : plan.targets)
    AppendAddress(target, std::exchange(previous, target), output);
}

const ReadPlan* HotShardTable::FindAnyPlan(ShardId shard) const {
  const auto plan = std::ranges::lower_bound(plans_, shard, {}, &ReadPlan::shard);
  return plan != plans_.end() && plan->shard == shard ? &*plan : nullptr;
}

const ReadPlan* HotShardTable::FindPlan(ShardId shard) const {
  const ReadPlan* const plan = FindAnyPlan(shard);
  return plan != nullptr && !plan->targets.empty() ? plan : nullptr;
}

uint64_t HotShardTable::GetVersion(ShardId shard) const {
  const ReadPlan* const plan = FindAnyPlan(shard);
  return plan != nullptr ? plan->version : 0;
}

void HotShardTable::MergePlans(std::string_view encoded, TimePoint now) {
  for (ByteReader reader(encoded); !reader.empty();) {
    ReadPlan plan;
    if (DecodeReadPlan(reader, now, plan)) MergePlan(std::move(plan), now);
  }
}

void HotShardTable::MergePlan(ReadPlan plan, TimePoint now) {
  RemoveExpiredPlans(now);
  const auto known = std::ranges::lower_bound(plans_, plan.shard, {}, &ReadPlan::shard);
  if (known != plans_.end() && known->shard == plan.shard) {
    if (known->version >= plan.version) return;
    *known = std::move(plan);
  } else if (std::ranges::count(plans_, GetBucket(plan), GetBucket) < int{kMaxPlansPerBucket}) {
    plans_.insert(known, std::move(plan));
  }
  Rebuild(now);
}

void HotShardTable::Rebuild(TimePoint now) {
  std::erase_if(plans_, [now](const ReadPlan& plan) { return plan.expiry <= now; });
  digest_ = {};
  unresponsive_until_ = TimePoint::min();
  next_expiry_ = TimePoint::max();
  for (const ReadPlan& plan : plans_) {
    if (plan.shard == ReadPlan::kUnresponsiveLeaderKey && plan.leader != Address())
      unresponsive_until_ = plan.expiry;
    uint16_t& hash = digest_[GetBucket(plan)];
    hash = std::max<uint16_t>(hash ^ HashPlan(plan), 1);
    next_expiry_ = std::min(next_expiry_, plan.expiry);
  }
}

void HotShardTable::AppendMissingPlans(const HotShardDigest& other, uint64_t rotation,
                                       TimePoint now, std::string& output) const {
  if (other == digest_) return;
  for (size_t step = 0; step < kBucketCount; ++step) {
    const size_t bucket = (rotation + step) % kBucketCount;
    if (digest_[bucket] == 0 || digest_[bucket] == other[bucket]) continue;
    for (const ReadPlan& plan : plans_) {
      if (GetBucket(plan) == bucket) AppendReadPlan(plan, now, output);
    }
    if (output.size() >= kMaxDatagramFrameBytes / 2) return;
  }
}

}  // namespace ridgeway
