#include "admin/file_scrub.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "admin/environment.h"
#include "admin/json_string.h"
#include "admin/node_client.h"
#include "base/check.h"
#include "base/errors.h"
#include "client/control.h"
#include "protocol/disk_damage.h"

namespace ridgeway {
namespace {

constexpr uint32_t kScrubFeatureVersion = 6;
constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 500ms;
constexpr Duration kPollTimeout = 3s;
constexpr Duration kProgressTimeout = 60s;  // Exceeds the time to write a large snapshot.

// Polls each node over a connection of its own, since a pass can take minutes.
class ScrubPoller {
 public:
  ScrubPoller(ClientContext& context, Duration progress_timeout)
      : context_(context), progress_timeout_(progress_timeout) {
    request_.mutable_scrub()->set_id(GetEnvironment().GenerateRandom());
  }

  void AddNode(const pb::NodeStatus& status, const ClientConfig& config) {
    Node& node = nodes_[status.id()];
    Result<std::unique_ptr<AsyncClient>> client = ConnectToNode(context_, status, config);
    if (client.ok() && status.process().newest_feature_version() < kScrubFeatureVersion) {
      client = Status(ErrorCode::kVersionMismatch, "its release cannot read them back");
    }
    if (!client.ok()) {
      node.reply = client.status();
      return;
    }
    node.client = *std::move(client);
    ++active_count_;
    PollNode(node, kMinPollInterval);
  }

  ScrubReport WaitForReport() {
    if (active_count_ > 0) context_.Run();
    ScrubReport report;
    for (const auto& [id, node] : nodes_) {
      if (node.reply.ok()) {
        AddReply(id, node.reply->scrub(), report);
      } else {
        report.unchecked_nodes.push_back({id, node.reply.status().message()});
      }
    }
    return report;
  }

 private:
  struct Node {
    std::unique_ptr<AsyncClient> client;
    Result<pb::ControlReply> reply = pb::ControlReply();
    TimePoint progress_time = GetEnvironment().Now();
  };

  void PollNode(Node& node, Duration interval) {
    const auto handle_reply = [this, &node, interval](Result<pb::ControlReply> reply) {
      const TimePoint now = GetEnvironment().Now();
      if (!reply.ok() || reply->SerializeAsString() != node.reply->SerializeAsString()) {
        node.progress_time = now;
      }
      node.reply = std::move(reply);
      if (node.reply.ok() && IsInProgress(node.reply->scrub()) &&
          now < node.progress_time + progress_timeout_) {
        context_.StartTimer(interval, [this, &node, interval] {
          PollNode(node, std::min(2 * interval, kMaxPollInterval));
        });
      } else if (--active_count_ == 0) {
        context_.Stop();
      }
    };
    SendControlRequest(*node.client, request_, kPollTimeout, handle_reply);
  }

  static bool IsInProgress(const pb::ScrubReply& reply) {
    return !reply.is_complete() ||
           (reply.damage().damaged_file_count() > 0 && reply.damage().mismatched_groups().empty());
  }

  static void AddReply(NodeId id, const pb::ScrubReply& reply, ScrubReport& report) {
    if (!reply.is_complete()) report.unchecked_nodes.push_back({id, "its reads make no progress"});
    if (reply.repaired_file_count() > 0)
      report.repairs.push_back({id, reply.repaired_file_count()});
    std::ranges::move(DescribeDiskDamage(id, reply.damage()), std::back_inserter(report.problems));
  }

  ClientContext& context_;
  const Duration progress_timeout_;
  pb::ControlRequest request_;
  std::map<NodeId, Node> nodes_;
  size_t active_count_ = 0;
};

}  // namespace

std::string ScrubReport::FormatJsonMembers() const {
  std::vector<std::string> repaired;
  std::ranges::transform(repairs, std::back_inserter(repaired), [](const Repair& repair) {
    return fmt::format(R"({{"node": {}, "file_count": {}}})", repair.node, repair.file_count);
  });
  std::vector<std::string> unchecked;
  std::ranges::transform(unchecked_nodes, std::back_inserter(unchecked), [](const auto& item) {
    return fmt::format(R"({{"node": {}, "reason": {}}})", item.node, FormatJsonString(item.reason));
  });
  return fmt::format(R"("repaired_disks": [{}], "unchecked_disks": [{}])",
                     fmt::join(repaired, ", "), fmt::join(unchecked, ", "));
}

std::string ScrubReport::FormatLines() const {
  std::string text;
  for (const auto& [node, reason] : unchecked_nodes) {
    text += fmt::format("unchecked: the files of node {}: {}\n", node, reason);
  }
  for (const auto& [node, file_count] : repairs) {
    text += fmt::format("repaired: {} damaged files of node {}\n", file_count, node);
  }
  return text;
}

Result<ScrubReport> ScrubNodes(Session& session) {
  RIDGEWAY_ASSIGN_OR_RETURN(status, session.GetClusterStatus());
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  ScrubPoller poller(*context, session.GetTimeout(kProgressTimeout));
  for (const pb::NodeStatus& node : status.nodes()) poller.AddNode(node, config);
  return poller.WaitForReport();
}

Status RequestStateComparisons(Session& session, const pb::StatusReply& status,
                               const std::map<NodeId, std::vector<ShardId>>& shards_by_node) {
  RIDGEWAY_ASSIGN_OR_RETURN(config, session.LoadConfig());
  RIDGEWAY_ASSIGN_OR_RETURN(context, ClientContext::Create());
  for (const pb::NodeStatus& node : status.nodes()) {
    const auto shards = shards_by_node.find(node.id());
    if (shards == shards_by_node.end()) continue;
    RIDGEWAY_ASSIGN_OR_RETURN(client, ConnectToNode(*context, node, config));
    pb::ControlRequest request;
    request.mutable_scrub()->mutable_compared_groups()->Add(shards->second.begin(),
                                                            shards->second.end());
    Status result;
    SendControlRequest(*client, request, kPollTimeout,
                       [&result, &running_context = *context](const auto& reply) {
                         result = reply.status();
                         running_context.Stop();
                       });
    context->Run();
    RIDGEWAY_RETURN_IF_ERROR(result);
  }
  return {};
}

}  // namespace ridgeway
