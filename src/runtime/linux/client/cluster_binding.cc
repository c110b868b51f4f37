#include "runtime/linux/client/cluster_binding.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>

#include "base/coding.h"

namespace ridgeway {
namespace {

// The hash of the seeds' addresses, a ClusterLabel, and an array of Address.
constexpr std::string_view kRecordName = "cluster";

// The processes of a job start together, and one of them surveys the seeds for all.
constexpr Duration kMaxSharedChoiceAge = 1s;
constexpr Duration kMaxSharedChoiceWait = 250ms;
constexpr Duration kMinPollInterval = 1ms;
// An older choice is taken if the survey has no result after this time. The host's routes may
// still lead to other nodes.
constexpr Duration kFallbackDelay = 500ms;

constexpr Duration kMinSurveyInterval = 100ms;
constexpr Duration kMaxSurveyInterval = 2s;
constexpr size_t kMaxSurveyedNodeCount = 64;

constinit std::atomic<bool> is_process_bound = false;
constinit std::atomic<uint64_t> process_cluster_id = ClusterLabel::kNoCluster;

// The result does not depend on the order, which a name server may rotate.
uint64_t HashSeeds(const SeedAddresses& seeds) {
  uint64_t hash = 0;
  for (const Address& address : FlattenSeeds(seeds)) hash += HashWithKey({}, ViewBytes(address));
  return hash;
}

std::string GetClusterRecordName(const ClusterLabel& label, std::string_view name) {
  return fmt::format("{:016x}-{}", label.cluster_id, name);
}

}  // namespace

void BindProcessToOneCluster() { is_process_bound = true; }

void UnbindProcessFromCluster() { is_process_bound = false; }

void SharedSurvey::AwaitResult(SeedSurvey::Callback callback) {
  callbacks_.push_back(std::move(callback));
  if (survey_) return;
  survey_.emplace(loop_, fetcher_, seeds_->GetAddresses(), std::span<const Address>(),
                  SeedSurvey::Mode::kFirstAnswers, [this](const SurveyResult& result) {
                    survey_.reset();
                    for (auto& waiting : std::exchange(callbacks_, {})) waiting(result);
                  });
}

ClusterBinding::ClusterBinding(SharedSurvey& survey, HostCache* host_cache, Handler& handler)
    : shared_survey_(survey),
      loop_(survey.loop()),
      host_cache_(host_cache),
      handler_(handler),
      timer_(loop_) {
  if (survey.seeds() == nullptr) {
    state_ = State::kChosen;
    label_.cluster_id = ClusterLabel::kAnyCluster;
    return;
  }
  InheritCluster(FindParentCluster(HashSeeds(survey.seeds()->GetAddresses())), /*is_final=*/false);
  if (const std::optional<SharedChoice> choice = LoadSharedChoice()) label_ = choice->label;
}

ClusterLabel ClusterBinding::GetConfirmedLabel() const {
  ClusterLabel label;
  do {
    label = {confirmed_cluster_id_, confirmed_incarnation_};
  } while (label.cluster_id != confirmed_cluster_id_);
  return label;
}

// No reader gets the incarnation of one cluster with the id of another.
void ClusterBinding::PublishLabel() {
  if (confirmed_cluster_id_ != label_.cluster_id) confirmed_incarnation_ = 0;
  confirmed_cluster_id_ = label_.cluster_id;
  confirmed_incarnation_ = label_.incarnation;
  if (const SeedResolver* seeds = shared_survey_.seeds()) {
    registration_ = RegisterCluster(HashSeeds(seeds->GetAddresses()), label_);
    RegisterNodes(*registration_, handler_.GetKnownNodes());
  }
}

void ClusterBinding::InheritCluster(const ClusterLabel& label, bool is_final) {
  if (label.cluster_id == ClusterLabel::kNoCluster) return;
  label_ = inherited_label_ = label;
  is_inherited_label_final_ = is_final;
  if (is_final) PublishLabel();
}

uint64_t ClusterBinding::GetRequiredClusterId() const {
  const uint64_t inherited_id = inherited_label_.cluster_id;
  return inherited_id != ClusterLabel::kNoCluster ? inherited_id : process_cluster_id.load();
}

std::optional<HostCache::Record> ClusterBinding::Load(std::string_view name) {
  return host_cache_->Load(GetClusterRecordName(label_, name));
}

void ClusterBinding::Store(std::string_view name, std::string_view value) {
  host_cache_->Store(GetClusterRecordName(label_, name), value);
}

std::unique_ptr<HostCache::Lock> ClusterBinding::TryLock(Duration max_hold_time) {
  return host_cache_->TryLock(max_hold_time);
}

std::optional<ClusterBinding::SharedChoice> ClusterBinding::LoadSharedChoice() const {
  if (host_cache_ == nullptr) return std::nullopt;
  const std::optional<Record> record = host_cache_->Load(kRecordName);
  if (!record) return std::nullopt;
  ByteReader reader(record->value);
  const auto seed_hash = reader.ReadFixed<uint64_t>();
  SharedChoice choice{.label = reader.ReadFixed<ClusterLabel>(), .age = record->age};
  choice.responsive_seeds.resize(reader.remaining().size() / sizeof(Address));
  for (Address& seed : choice.responsive_seeds) seed = reader.ReadFixed<Address>();
  const uint64_t required_id = GetRequiredClusterId();
  if (seed_hash != HashSeeds(shared_survey_.seeds()->GetAddresses()) ||
      (required_id != ClusterLabel::kNoCluster && required_id != choice.label.cluster_id)) {
    return std::nullopt;
  }
  return choice;
}

void ClusterBinding::StoreSharedChoice(const SurveyResult& result,
                                       const ClusterLabel& label) const {
  if (host_cache_ == nullptr) return;
  std::string value;
  AppendFixed(HashSeeds(result.seeds), value);
  AppendFixed(label, value);
  for (const Address& seed : result.FindNodes(label)) AppendFixed(seed, value);
  host_cache_->Store(kRecordName, value);
}

void ClusterBinding::StartChoice() {
  state_ = State::kChoosing;
  timer_.Start(std::max(next_survey_time_ - loop_.Now(), Duration::zero()),
               [this] { PollSharedChoice(loop_.Now()); });
}

void ClusterBinding::PollSharedChoice(TimePoint started_at) {
  // A later choice must correct the first, which may have been the shared one.
  if (host_cache_ == nullptr || survey_interval_ > 0s) return SurveySeeds();
  const std::optional<SharedChoice> choice = LoadSharedChoice();
  if (choice && choice->age < kMaxSharedChoiceAge) {
    return Choose(choice->label, choice->responsive_seeds);
  }
  survey_lock_ = host_cache_->TryLock(kMaxSharedChoiceWait);
  const Duration elapsed = loop_.Now() - started_at;
  if (!survey_lock_ && elapsed < kMaxSharedChoiceWait) {
    return timer_.Start(kMinPollInterval + elapsed / 8,
                        [this, started_at] { PollSharedChoice(started_at); });
  }
  if (choice) timer_.Start(kFallbackDelay, [this, label = choice->label] { Choose(label, {}); });
  SurveySeeds();
}

void ClusterBinding::DelayNextSurvey() {
  survey_interval_ = std::clamp(2 * survey_interval_, kMinSurveyInterval, kMaxSurveyInterval);
  next_survey_time_ =
      loop_.Now() + survey_interval_ / 2 + loop_.GenerateDuration(survey_interval_ / 2);
}

void ClusterBinding::SurveySeeds() {
  shared_survey_.AwaitResult(guard_.Wrap([this](const SurveyResult& result) {
    if (state_ == State::kChoosing) OnSeedsSurveyed(result);
  }));
}

void ClusterBinding::OnSeedsSurveyed(const SurveyResult& result) {
  if (result.labels.empty() && result.has_silent_node &&
      FindParentNodes(inherited_label_.cluster_id).empty()) {
    return SurveySeeds();
  }
  const Result<uint64_t> elected_id = result.ChooseCluster();
  if (!is_inherited_label_final_ && elected_id.ok() && result.HasMajority(*elected_id) &&
      *elected_id != inherited_label_.cluster_id) {
    inherited_label_ = {};
  }
  const uint64_t required_id = GetRequiredClusterId();
  const Result<uint64_t> cluster_id =
      required_id != ClusterLabel::kNoCluster ? required_id : elected_id;
  if (!cluster_id.ok()) {
    state_ = State::kUnchosen;
    survey_lock_.reset();
    timer_.Cancel();
    DelayNextSurvey();
    return handler_.OnClusterChosen(cluster_id.status());
  }
  // Without a vote, the frames then get the seeds' own errors. A seed that joins a cluster later
  // causes another survey.
  if (*cluster_id == ClusterLabel::kNoCluster) return Choose(label_, result.FindNodes({}));
  const ClusterLabel label = result.GetLatestLabel(*cluster_id);
  if (elected_id.ok() && *elected_id == *cluster_id) StoreSharedChoice(result, label);
  Choose(label, result.FindNodes(label));
}

void ClusterBinding::Choose(const ClusterLabel& label, std::vector<Address> responsive_seeds) {
  ClusterChoice choice{.seeds = FlattenSeeds(shared_survey_.seeds()->GetAddresses()),
                       .responsive_seeds = std::move(responsive_seeds)};
  if (state_ == State::kConfirmed) {
    choice.change = ClusterChoice::Change::kSuccessor;
    predecessor_ids_.insert(predecessor_ids_.end(),
                            {label_.cluster_id, label_.restored_cluster_id});
  } else if (label_.cluster_id != ClusterLabel::kNoCluster &&
             label_.cluster_id != label.cluster_id) {
    choice.change = ClusterChoice::Change::kCorrection;
  }
  label_ = label;
  if (label_.Accepts(inherited_label_)) label_ = inherited_label_;
  // A client with a history must not become a new one, which would take any cluster.
  const bool is_final = state_ == State::kConfirmed || is_inherited_label_final_;
  state_ = is_final ? State::kConfirmed : State::kChosen;
  if (choice.responsive_seeds.empty()) {  // The seeds' names may have changed since a fork.
    std::ranges::copy(FindParentNodes(label_.cluster_id), std::back_inserter(choice.seeds));
  }
  if (is_final) PublishLabel();
  survey_lock_.reset();
  timer_.Cancel();
  DelayNextSurvey();
  handler_.OnClusterChosen(choice);
}

void ClusterBinding::Confirm() {
  if (label_.cluster_id == ClusterLabel::kNoCluster) return;
  // The reply to an earlier frame may arrive while the choice is being repeated.
  if (std::exchange(state_, State::kConfirmed) == State::kChoosing) {
    timer_.Start(0s, [this] { handler_.OnClusterChosen(ClusterChoice()); });
  }
  PublishLabel();
  uint64_t unset_id = ClusterLabel::kNoCluster;
  if (is_process_bound) process_cluster_id.compare_exchange_strong(unset_id, label_.cluster_id);
}

bool ClusterBinding::AdoptLabel(const ClusterLabel& node) {
  if (!label_.Accepts(node) || node.Accepts(label_)) return false;
  label_ = node;
  if (state_ == State::kConfirmed) PublishLabel();
  return true;
}

void ClusterBinding::OnOtherCluster(const ClusterLabel& node) {
  if (shared_survey_.seeds() == nullptr || node.cluster_id == label_.cluster_id ||
      node.cluster_id == ClusterLabel::kNoCluster) {
    return;
  }
  if (state_ == State::kChosen) return StartChoice();
  if (state_ != State::kConfirmed || !IsSuccessor(node) || is_process_bound || successor_survey_ ||
      loop_.Now() < next_survey_time_) {
    return;
  }
  DelayNextSurvey();
  if (!std::exchange(has_reply_, false)) SurveySuccessor(node.cluster_id);
}

// An operator can discard a restored cluster, and restore the same backup again.
bool ClusterBinding::IsSuccessor(const ClusterLabel& node) const {
  const auto is_predecessor = [this](uint64_t cluster_id) {
    return cluster_id != ClusterLabel::kNoCluster &&
           (cluster_id == label_.restored_cluster_id ||
            std::ranges::count(predecessor_ids_, cluster_id) > 0);
  };
  return node.restored_cluster_id == label_.cluster_id ||
         (is_predecessor(node.restored_cluster_id) && !is_predecessor(node.cluster_id));
}

void ClusterBinding::SurveySuccessor(uint64_t successor_id) {
  std::vector<Address> nodes = handler_.GetKnownNodes();
  std::ranges::copy(FindParentNodes(label_.cluster_id), std::back_inserter(nodes));
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  while (nodes.size() > kMaxSurveyedNodeCount) {
    nodes[loop_.GenerateRandom() % nodes.size()] = nodes.back();
    nodes.pop_back();
  }
  successor_survey_ = std::make_unique<SeedSurvey>(
      loop_, shared_survey_.fetcher(), shared_survey_.seeds()->GetAddresses(), nodes,
      SeedSurvey::Mode::kAllAnswers, [this, successor_id](const SurveyResult& result) {
        successor_survey_.reset();
        if (has_reply_ || !result.FindNodes(label_).empty() || !result.HasMajority(successor_id)) {
          return;
        }
        const ClusterLabel label = result.GetLatestLabel(successor_id);
        Choose(label, result.FindNodes(label));
      });
}

}  // namespace ridgeway
