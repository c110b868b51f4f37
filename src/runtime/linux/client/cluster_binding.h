#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/client_transport.h"
#include "runtime/host_cache.h"
#include "runtime/linux/client/parent_cluster.h"
#include "runtime/linux/client/seed_survey.h"

namespace ridgeway {

// From now on, all clients of this process use the first cluster that accepts one of them, and none
// changes to another. For a command that opens several clients, such as one for each node.
void BindProcessToOneCluster();

// Undoes that, before the first client is opened. For a command that runs as long as its host does.
void UnbindProcessFromCluster();

// Lets the transports of one network that start together share a SeedSurvey.
class SharedSurvey {
 public:
  // `seeds` may be null.
  SharedSurvey(LinuxEventLoop& loop, TicketFetcher& fetcher, std::shared_ptr<SeedResolver> seeds)
      : loop_(loop), fetcher_(fetcher), seeds_(std::move(seeds)) {}

  LinuxEventLoop& loop() const { return loop_; }
  TicketFetcher& fetcher() const { return fetcher_; }
  const SeedResolver* seeds() const { return seeds_.get(); }

  // Starts a survey unless one is running.
  void AwaitResult(SeedSurvey::Callback callback);

 private:
  LinuxEventLoop& loop_;
  TicketFetcher& fetcher_;
  const std::shared_ptr<SeedResolver> seeds_;
  std::optional<SeedSurvey> survey_;
  std::vector<SeedSurvey::Callback> callbacks_;
};

// Decides which cluster one transport belongs to.
//
// A new transport takes the cluster that most of the answering seeds name. The choice is final once
// a node has confirmed it. After that, it changes only to a cluster that most seeds name and that
// has restored a backup of the present one or of a predecessor, and only while no known node of the
// present one answers. It never returns to a predecessor. The incarnation only rises.
//
// In a forked child, a new transport takes the cluster of a transport of the parent that has the
// same seeds, unless most of all seeds name another.
//
// Without seeds, the transport belongs to the cluster of the first node that it reaches.
class ClusterBinding final : private HostCache {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Never runs inside a method of the binding.
    virtual void OnClusterChosen(const Result<ClusterChoice>& choice) = 0;
    virtual std::vector<Address> GetKnownNodes() const = 0;
  };

  // `host_cache` may be null.
  ClusterBinding(SharedSurvey& survey, HostCache* host_cache, Handler& handler);

  const ClusterLabel& label() const { return label_; }

  // See ClientTransport.
  ClusterLabel GetConfirmedLabel() const;
  void InheritCluster(const ClusterLabel& label, bool is_final);
  void AddKnownNode(const Address& node) {
    if (registration_) RegisterNodes(*registration_, {&node, 1});
  }

  // Returns false if frames must wait for Handler::OnClusterChosen.
  bool CheckChosen() {
    if (state_ == State::kUnchosen) StartChoice();
    return state_ != State::kChoosing;
  }

  // For each authentic message of a node that label() accepts.
  void OnReply() {
    has_reply_ = true;
    if (state_ != State::kConfirmed) Confirm();
  }

  // Takes the incarnation of the authentic label `node`, if label() accepts that. Returns true if
  // label() has changed.
  bool AdoptLabel(const ClusterLabel& node);

  // For an authentic label that label() does not accept.
  void OnOtherCluster(const ClusterLabel& node);

  void SetHostCache(HostCache& host_cache) { host_cache_ = &host_cache; }

  // Returns the part of the host's cache that belongs to label(), or null without a cache.
  HostCache* GetClusterCache() { return host_cache_ != nullptr ? this : nullptr; }

 private:
  enum class State : uint8_t { kUnchosen, kChoosing, kChosen, kConfirmed };

  // The last choice of a client of this host that had the same addresses as seeds.
  struct SharedChoice {
    ClusterLabel label;
    std::vector<Address> responsive_seeds;
    Duration age{};
  };

  std::optional<Record> Load(std::string_view name) override;
  void Store(std::string_view name, std::string_view value) override;
  std::unique_ptr<Lock> TryLock(Duration max_hold_time) override;

  std::optional<SharedChoice> LoadSharedChoice() const;
  void StoreSharedChoice(const SurveyResult& result, const ClusterLabel& label) const;

  void StartChoice();
  void PollSharedChoice(TimePoint started_at);
  void SurveySeeds();
  void OnSeedsSurveyed(const SurveyResult& result);
  void Choose(const ClusterLabel& label, std::vector<Address> responsive_seeds);
  void Confirm();
  void PublishLabel();
  uint64_t GetRequiredClusterId() const;
  bool IsSuccessor(const ClusterLabel& node) const;
  void SurveySuccessor(uint64_t successor_id);
  void DelayNextSurvey();

  State state_ = State::kUnchosen;
  bool has_reply_ = false;                 // Since OnOtherCluster last looked.
  ClusterLabel label_;                     // Until the first choice, that of the host's cache.
  std::vector<uint64_t> predecessor_ids_;  // The clusters that it has left, and their sources.
  ClusterLabel inherited_label_;
  bool is_inherited_label_final_ = false;
  std::atomic<uint64_t> confirmed_cluster_id_ = ClusterLabel::kNoCluster;
  std::atomic<uint64_t> confirmed_incarnation_ = 0;
  std::shared_ptr<ClusterRegistration> registration_;
  SharedSurvey& shared_survey_;
  LinuxEventLoop& loop_;
  HostCache* host_cache_;
  Handler& handler_;
  std::unique_ptr<Lock> survey_lock_;
  std::unique_ptr<SeedSurvey> successor_survey_;
  TimePoint next_survey_time_;
  Duration survey_interval_{};
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
