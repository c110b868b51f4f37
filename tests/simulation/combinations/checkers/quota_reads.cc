#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "simulation/combinations/feature.h"
#include "simulation/combinations/models/quota_usage.h"

namespace ridgeway::simulation {
namespace {

// Reading, setting and listing quotas return limits, and an exact usage, that the path had
// during the call. In an idle cluster the usage becomes exact.
class QuotaReadChecker final : public Feature {
 public:
  using Feature::Feature;

  void StartObserving() override {
    model_ = &world_.GetModel<QuotaUsageModel>();
    world_.clients().call_ended.Subscribe([this](const CallRecord& call) {
      if (!call.status.ok()) return;
      if (call.operation == "get_quota")
        CheckQuota(call.operation, call.path, call.start_time,
                   call.GetValue<std::optional<Quota>>());
      if (call.operation == "set_quota")
        CheckQuota(call.operation, call.path, call.start_time, call.GetValue<Quota>());
    });
    world_.command_ended.Subscribe(this, &QuotaReadChecker::CheckListing);
  }

  void CheckFinalState(Actor& actor) override {
    for (const std::string& path : model_->ListPaths()) {
      if (model_->GetSamples(path, Now()).back().second.directory == 0) continue;
      for (int attempt = 0; !world_.has_failed(); ++attempt) {
        const CallRecord call = World::AwaitCall(
            actor, [&](const auto& done) { world_.clients().GetQuota(path, done); });
        if (call.status.ok() &&
            call.GetValue<std::optional<Quota>>().value_or(Quota{.is_exact = true}).is_exact)
          break;
        if (attempt == 20) world_.Fail("the usage of {} does not become exact", path);
        actor.Sleep(1s);
      }
    }
  }

 private:
  static bool HasLimits(const Quota& quota, const QuotaSample& sample) {
    if (sample.is_moving && sample.directory == 0) return true;
    const UsageCount limits{quota.limits.entry_count.value_or(UINT64_MAX),
                            quota.limits.size_bytes.value_or(UINT64_MAX)};
    return limits == sample.limits || (sample.is_moving && limits == QuotaSample::kUnlimited);
  }

  static bool HasUsage(const Quota& quota, const QuotaSample& sample) {
    const bool has_limits = quota.limits.entry_count || quota.limits.size_bytes;
    const auto [min_usage, max_usage] =
        sample.step_bounds.value_or(std::pair(sample.min_usage, sample.max_usage));
    return !quota.is_exact || !has_limits || sample.is_moving ||
           (quota.entry_count >= min_usage.entry_count &&
            quota.entry_count <= max_usage.entry_count &&
            quota.size_bytes >= min_usage.size_bytes && quota.size_bytes <= max_usage.size_bytes);
  }

  void CheckQuota(std::string_view operation, const std::string& path, TimePoint start,
                  const std::optional<Quota>& result) {
    const Quota quota = result.value_or(Quota());
    const auto samples = model_->GetSamples(path, start);
    const auto has_held = [&](auto matches) {
      return std::ranges::any_of(samples,
                                 [&](const auto& item) { return matches(quota, item.second); });
    };
    if (has_held(HasLimits) && has_held(HasUsage)) return;
    // One step of a shard can set a quota, and clear it or remove its directory.
    if (operation == "set_quota" && !quota.is_exact && !HasLimits(quota, QuotaSample())) return;
    const QuotaSample& last = samples.back().second;
    world_.Fail(
        "{} of {} returned after {:.6f} s {} of {} entries and {} of {} bytes (exact: {}), which "
        "it never had; "
        "now it has {} of {} and {} of {}",
        operation, path, ToSeconds(Now() - start), quota.entry_count,
        quota.limits.entry_count.value_or(UINT64_MAX), quota.size_bytes,
        quota.limits.size_bytes.value_or(UINT64_MAX), quota.is_exact, last.min_usage.entry_count,
        last.limits.entry_count, last.min_usage.size_bytes, last.limits.size_bytes);
  }

  void CheckListing(const CommandRecord& command) {
    if (!command.IsSubcommand("quota", "ls") || !command.has_succeeded()) return;
    std::map<std::string, std::optional<Quota>> quotas;
    for (const auto line : absl::StrSplit(command.output, '\n', absl::SkipEmpty())) {
      const nlohmann::json json = nlohmann::json::parse(line);
      Quota& quota =
          quotas[json.at("path")].emplace(Quota{.entry_count = json.at("entry_count"),
                                                .size_bytes = json.at("size_bytes").get<uint64_t>(),
                                                .is_exact = json.at("is_exact")});
      if (!json.at("entry_limit").is_null())
        quota.limits.entry_count = json.at("entry_limit").get<uint64_t>();
      if (!json.at("byte_limit").is_null())
        quota.limits.size_bytes = json.at("byte_limit").get<uint64_t>();
    }
    for (const std::string& path : model_->ListPaths())
      CheckQuota("quota ls", path, command.start_time, quotas[path]);
  }

  QuotaUsageModel* model_ = nullptr;
};

const FeatureRegistration<QuotaReadChecker> kRegistration("check_quota_reads", 1);

}  // namespace
}  // namespace ridgeway::simulation
