#include "node/daemon/metrics_text.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <limits>
#include <map>

#include "base/host_resources.h"
#include "protocol/node_health.h"

namespace ridgeway {
namespace {

// Collects samples. A name that ends in "_total" is a counter, and any other a gauge.
class MetricList {
 public:
  // The samples that follow carry the label `shard`. The controller is shard 0.
  void SelectGroup(GroupId group) { labels_ = {{"shard", std::to_string(group)}}; }

  void SelectClass(std::string_view name) { labels_ = {{"class", std::string(name)}}; }

  void SelectUnhealthyNode(const NodeMetrics::UnhealthyNode& node) {
    labels_ = {{"address", node.address}, {"fault", std::string(GetFaultName(node.fault))}};
  }

  void Add(const std::string& name, double value, const char* help) {
    const bool is_counter = name.ends_with("_total");
    prometheus::ClientMetric& sample = AddSample(
        name, is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge, help);
    (is_counter ? sample.counter.value : sample.gauge.value) = value;
  }

  void AddHistogram(const std::string& name, const LatencyHistogram& latency, const char* help) {
    auto& histogram = AddSample(name, prometheus::MetricType::Histogram, help).histogram;
    const auto& bounds = LatencyHistogram::kUpperBounds;
    histogram.sample_sum = ToSeconds(latency.sum());
    for (size_t index = 0; index < latency.counts().size(); ++index) {
      histogram.sample_count += latency.counts()[index];
      histogram.bucket.push_back({.cumulative_count = histogram.sample_count,
                                  .upper_bound = index < bounds.size()
                                                     ? ToSeconds(bounds[index])
                                                     : std::numeric_limits<double>::infinity()});
    }
  }

  std::string Serialize() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  prometheus::ClientMetric& AddSample(const std::string& name, prometheus::MetricType type,
                                      const char* help) {
    prometheus::MetricFamily& family = families_[name];
    family.name = "ridgeway_" + name;
    family.help = help;
    family.type = type;
    return family.metric.emplace_back(prometheus::ClientMetric{.label = labels_});
  }

  std::map<std::string, prometheus::MetricFamily> families_;
  std::vector<prometheus::ClientMetric::Label> labels_;
};

void AddNodeMetrics(const NodeMetrics& node, MetricList& list) {
  list.Add("node_id", node.node, "The node's id, or 0 while it joins.");
  list.Add("healthy", node.health_problem.empty(), "1 if /health reports no problem.");
  list.Add("controller_reachable", node.is_controller_reachable,
           "1 if the controller answered the last report.");
  list.Add("cpu_seconds_total", ToSeconds(ReadCpuTime(getpid()).value_or(0s)), "CPU time.");
  list.Add("resident_bytes", node.load.resident_bytes(), "Resident memory.");
  list.Add("memory_limit_bytes", node.load.memory_limit_bytes(), "The memory limit.");
  list.Add("free_disk_bytes", node.load.free_disk_bytes(), "Free space for the data directory.");
  list.Add("space_exhausted", node.load.space_level() != 0, "1 while creates get no_space.");
  list.Add("clock_skew_seconds", ToSeconds(node.load.clock_skew_ms() * 1ms),
           "How far the node's wall clock is ahead of the cluster's.");
  if (node.certificate_expires_at_s != 0) {
    list.Add("certificate_expiry_timestamp_seconds", node.certificate_expires_at_s,
             "The Unix time at which the node's certificate expires.");
  }
  list.Add("log_bytes", node.retained_log_bytes, "The size of the log segments in use.");
  list.Add("log_unsynced_seconds", ToSeconds(node.unsynced_log_age),
           "The age of the oldest log write that is not durable.");
  list.AddHistogram("log_sync_seconds", node.log_commit_latency,
                    "Time to write and sync one batch of the log.");
  list.Add("damaged_files", node.disk_damage.damaged_file_count(),
           "Damaged files that await their repair.");
  list.Add("repaired_files_total", node.repaired_file_count, "Damaged files that were repaired.");
  list.Add("mismatched_replicas", node.disk_damage.mismatched_groups_size(),
           "Replicas whose states were found to differ from their peers'.");
  list.Add("scrub_age_seconds", ToSeconds(node.scrub_age),
           "The time within which every file was read back from the disk.");
  list.AddHistogram("lookup_latency_seconds", node.requests.lookup_latency,
                    "Time from arrival to reply, for a sample of the lookups.");
  list.AddHistogram("write_latency_seconds", node.requests.write_latency,
                    "Time from arrival to reply, for a sample of the writes.");
  list.Add("map_version", node.map_version, "The version of the node's cluster map.");
  list.Add("shards", node.shard_count, "Shards in the node's cluster map.");
  list.Add("routes", node.route_count, "Routes in the node's route table.");
  list.Add("route_queries_total", node.route_query_count, "Route queries answered.");
  list.Add("misdirected_frames_total", node.misdirected_frame_count,
           "Client frames for a shard that has no replica here.");
  list.Add("misaddressed_peer_messages_total", node.dropped_peer_message_count,
           "Peer messages for another node id, cluster or format version.");
}

void AddHotReadMetrics(const HotReadMetrics& reads, MetricList& list) {
  list.Add("hot_shards", reads.hot_shard_count, "Shards of the cluster whose reads are spread.");
  list.Add("read_plans_total", reads.published_plan_count, "Read plans published as a leader.");
  list.Add("relayed_reads_total", reads.relayed_read_count, "Reads answered as a relay.");
  list.Add("relay_batches_total", reads.batch_count, "Batches sent as a relay.");
  list.Add("relay_batched_requests_total", reads.batched_request_count,
           "Distinct requests in those batches.");
  list.Add("relay_dropped_reads_total", reads.dropped_read_count,
           "Reads refused as an overloaded relay, or whose batch timed out.");
}

void AddEndpointMetrics(const NodeEndpointStatistics& endpoint, MetricList& list) {
  list.Add("received_datagrams_total", endpoint.received_datagram_count, "Datagrams received.");
  list.Add("sent_datagrams_total", endpoint.sent_datagram_count, "Datagrams sent.");
  list.Add("stale_datagrams_total", endpoint.stale_datagram_count,
           "Datagrams dropped after 200 ms in an overloaded queue.");
  list.Add("rejected_datagrams_total", endpoint.rejected_datagram_count,
           "Datagrams that were malformed, unauthenticated, expired or revoked.");
  list.Add("flood_bypass_datagrams_total", endpoint.bypassing_datagram_count,
           "Datagrams that did not wait behind the flood of another credential.");
  list.Add("io_thread_datagrams_total", endpoint.offloaded_datagram_count,
           "Datagrams that the I/O thread has received, or was given to send.");
  list.Add("io_thread_stolen_datagrams_total", endpoint.stolen_datagram_count,
           "Datagrams of those that the idle event loop has sent instead.");
  list.Add("io_thread_busy_seconds_total", ToSeconds(endpoint.io_thread_busy_time),
           "Time that the I/O thread has spent on datagrams.");
  list.Add("handshakes_total", endpoint.handshake_count, "TLS handshakes.");
  list.Add("failed_handshakes_total", endpoint.failed_handshake_count, "Failed TLS handshakes.");
  list.Add("issued_tickets_total", endpoint.issued_ticket_count, "Tickets issued.");
  list.Add("received_peer_datagrams_total", endpoint.received_peer_datagram_count,
           "Datagrams from peers for the confirmation of reads.");
  list.Add("dropped_peer_messages_total", endpoint.dropped_peer_message_count,
           "Messages to peers that were dropped before they were sent.");
  list.Add("client_connections", endpoint.client_connection_count, "Open client connections.");
  list.Add("client_buffer_bytes", endpoint.client_buffer_bytes, "Buffers of client connections.");
  list.Add("peer_connections", endpoint.peer_connection_count, "Open peer connections.");
}

void AddRaftMetrics(const raft::GroupStatus& raft, MetricList& list) {
  list.Add("raft_is_leader", raft.role == raft::Role::kLeader, "1 if this replica leads.");
  list.Add("raft_has_leader", raft.leader != kNoNode, "1 if this replica knows a leader.");
  list.Add("raft_is_recovering", raft.is_recovering, "1 while this replica may not vote.");
  list.Add("raft_has_diverged", raft.has_diverged,
           "1 if this replica keeps writes that its group may have lost.");
  list.Add("raft_term", raft.term, "The current term.");
  list.Add("raft_commit_index", raft.commit_index, "The highest committed log index.");
  list.Add("raft_applied_index", raft.applied_index, "The highest applied log index.");
  list.Add("raft_elections_total", raft.election_count, "Campaigns that raised the term.");
  list.Add("raft_snapshots_total", raft.snapshot_count, "Snapshots written or received.");
  list.Add("raft_read_rounds_total", raft.read_round_count, "Read confirmation rounds.");
}

void AddShardMetrics(const NodeMetrics::Group& shard, MetricList& list) {
  const ReplicaMetrics& requests = shard.requests;
  list.Add("lookups_total", requests.lookup_count, "Lookups served.");
  list.Add("pages_total", requests.page_count, "Pages of listings and walks served.");
  list.Add("writes_total", requests.write_count, "Writes received as the leader.");
  list.Add("applied_writes_total", requests.applied_write_count, "Writes applied.");
  list.Add("redirects_total", requests.redirect_count, "Requests that were redirected.");
  list.Add("leaderless_reads_total", requests.leaderless_read_count,
           "Read frames that followers confirmed without the leader.");
  list.Add("shed_requests_total", requests.shed_count, "Requests shed under overload.");
  list.Add("malformed_requests_total", requests.malformed_count, "Malformed requests.");
  list.Add("quota_refusals_total", requests.quota_refusal_count, "Writes that a quota refused.");
  list.Add("quota_polls_total", requests.quota_poll_count, "Polls of the shards below a quota.");
  list.Add("quota_recounts_total", requests.quota_recount_count,
           "Background counts of partitions below a quota.");

  const pb::ShardSummary& summary = shard.summary;
  list.Add("entries", summary.entry_count(), "Entries in this replica.");
  list.Add("retry_bytes", summary.retry_bytes(), "Results that clients may still ask for.");
  list.Add("open_cuts", summary.cuts().cut_count(), "Cuts of scans, backups and checks.");
  list.Add("open_scans", summary.cuts().scan_count(), "Those of them that belong to scans.");
  list.Add("cut_bytes", summary.cuts().image_bytes() + summary.cuts().pinned_bytes(),
           "Memory of the open cuts, with the old versions of changed entries.");
  list.Add("garbage_locations", summary.garbage_location_count(),
           "Locations in the garbage queue.");
  list.Add("sweep_candidates", summary.sweep_candidate_count(),
           "Released locations of shared files that wait for a sweep.");
  list.Add("quotas", summary.quota_count(), "Quotas that the shard stores.");
  list.Add("full_quotas", summary.full_quota_count(), "Those of them that have reached a limit.");
  list.Add("state_bytes", summary.memory_bytes(), "Memory of this replica's state.");
  list.Add("partitions", summary.partition_count(), "Partitions that the shard owns.");
  list.Add("trash_entries", summary.trash_entry_count(), "Entries of this replica in the trash.");
  list.Add("trash_bytes", summary.trash_bytes(), "Estimated memory of those entries.");
  list.Add("trash_partitions", summary.trash_partition_count(), "Partitions in the trash.");
  list.Add("open_transactions", summary.transaction_count(), "Transactions in progress.");
  list.Add("splits_total", summary.counters().splits(), "Splits of the shard.");
  list.Add("merges_total", summary.counters().merges(), "Merges of the shard.");
  list.Add("migrations_total", summary.counters().migrations(), "Migrations from the shard.");
  list.Add("aborted_migrations_total", summary.counters().aborted_migrations(),
           "Migrations from the shard that were aborted.");
  list.Add("committed_transactions_total", summary.counters().committed_transactions(),
           "Transactions that the shard coordinated and committed.");
  list.Add("aborted_transactions_total", summary.counters().aborted_transactions(),
           "Transactions that the shard coordinated and aborted.");
  list.Add("open_intents", summary.intent_count(), "Unresolved intents of transactions.");
  list.Add("write_pause_seconds_total", summary.counters().total_write_pause_us() / 1e6,
           "Time for which migrations held writes.");
}

}  // namespace

std::string FormatMetrics(const DaemonMetrics& metrics) {
  MetricList list;
  AddNodeMetrics(metrics.node, list);
  list.Add("memory_reserve_bytes", metrics.memory_reserve_bytes,
           "The part of a small memory limit that counts as resident.");
  AddHotReadMetrics(metrics.node.hot_reads, list);
  AddEndpointMetrics(metrics.endpoint, list);
  for (size_t index = 0; index < kWorkClassNames.size(); ++index) {
    list.SelectClass(kWorkClassNames[index]);
    list.AddHistogram("slice_seconds", metrics.slices[index],
                      "Time for which one task or slice kept the event loop.");
  }
  for (const NodeMetrics::Group& group : metrics.node.groups) {
    list.SelectGroup(group.raft.group);
    AddRaftMetrics(group.raft, list);
    if (group.raft.group != kControllerGroup) AddShardMetrics(group, list);
  }
  for (const NodeMetrics::UnhealthyNode& unhealthy : metrics.node.unhealthy_nodes) {
    list.SelectUnhealthyNode(unhealthy);
    list.Add("unhealthy_node", unhealthy.fault != pb::NODE_FAULT_NONE,
             "1 if the controller has found the node at the address unhealthy.");
  }
  return list.Serialize();
}

}  // namespace ridgeway
