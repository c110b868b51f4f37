#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <thread>

#include "admin/json_string.h"
#include "admin/output.h"
#include "base/check.h"
#include "cli/commands/commands.h"

namespace ridgeway {
namespace {

constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

using HotKeys = google::protobuf::RepeatedPtrField<pb::HotKey>;
using Row = std::vector<std::string>;

struct TopArguments {
  uint32_t row_count = 10;
  uint32_t interval_ms = 1000;
  std::optional<uint64_t> sample_count;
};

template <typename Rows>
void Truncate(Rows& rows, uint32_t max_row_count) {
  const int row_count = std::min<int>(rows.size(), max_row_count);
  rows.DeleteSubrange(row_count, rows.size() - row_count);
}

Row MakeRow(const pb::HotKey& rates, const Row& other_cells) {
  Row row = {fmt::format("{:.3f}", rates.cpu()), fmt::format("{:.0f}", rates.reads_per_second()),
             fmt::format("{:.0f}", rates.writes_per_second())};
  row.insert(row.end(), other_cells.begin(), other_cells.end());
  return row;
}

std::string FormatKeyTable(const HotKeys& keys, const std::string& title) {
  std::vector<Row> rows = {{"CORES", "READS/S", "WRITES/S", title}};
  for (const pb::HotKey& key : keys) rows.push_back(MakeRow(key, {QuoteIfNeeded(key.key())}));
  return FormatTable(rows);
}

std::string FormatPartitionTable(const pb::TopReply& top) {
  std::vector<Row> rows = {{"CORES", "SHARD", "ENTRIES", "HASHES", "PARTITION"}};
  for (const pb::TopPartition& row : top.partitions()) {
    rows.push_back({fmt::format("{:.3f}", row.load().cpu()), fmt::to_string(row.shard()),
                    FormatCell(row.has_entry_count(), row.entry_count()),
                    fmt::format("{:08x}-{:08x}", row.first_hash(), row.last_hash()),
                    QuoteIfNeeded(row.load().key())});
  }
  return FormatTable(rows);
}

std::string FormatTopText(const pb::TopReply& top) {
  std::vector<Row> rows = {
      {"CORES", "READS/S", "WRITES/S", "SHARD", "LEADER", "ENTRIES", "PARTITIONS"}};
  for (const pb::TopShard& shard : top.shards()) {
    rows.push_back(
        MakeRow(shard.load(),
                {fmt::to_string(shard.shard()), FormatCell(shard.has_leader(), shard.leader()),
                 FormatCell(shard.has_entry_count(), shard.entry_count()),
                 FormatCell(shard.has_partition_count(), shard.partition_count())}));
  }
  const std::string warning =
      top.down_node_count() == 0
          ? ""
          : fmt::format("warning: the rates are partial: they omit {} nodes, which are down\n",
                        top.down_node_count());
  return fmt::format("{}{}\n{}\n{}\n{}\n{}\n{}", warning,
                     FormatKeyTable(top.directories(), "DIRECTORY"), FormatPartitionTable(top),
                     FormatTable(rows), FormatKeyTable(top.credentials(), "CREDENTIAL"),
                     FormatKeyTable(top.hosts(), "HOST"), FormatKeyTable(top.clients(), "CLIENT"));
}

std::string FormatCountJson(bool is_known, uint64_t count) {
  return is_known ? fmt::to_string(count) : "null";
}

std::string FormatRatesJson(const pb::HotKey& rates) {
  return fmt::format(R"("cores": {:.4f}, "reads_per_second": {:.0f}, "writes_per_second": {:.0f})",
                     rates.cpu(), rates.reads_per_second(), rates.writes_per_second());
}

std::string FormatKeysJson(const HotKeys& keys, std::string_view field) {
  std::vector<std::string> items;
  for (const pb::HotKey& key : keys) {
    items.push_back(fmt::format(R"({{"{}": {}, {}}})", field, FormatJsonString(key.key()),
                                FormatRatesJson(key)));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

std::string FormatPartitionsJson(const pb::TopReply& top) {
  std::vector<std::string> items;
  for (const pb::TopPartition& row : top.partitions()) {
    items.push_back(fmt::format(
        R"({{"path": {}, "first_hash": {}, "last_hash": {}, "shard": {}, "entry_count": {}, )"
        R"("cores": {:.4f}}})",
        FormatJsonString(row.load().key()), row.first_hash(), row.last_hash(), row.shard(),
        FormatCountJson(row.has_entry_count(), row.entry_count()), row.load().cpu()));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

std::string FormatTopJson(const pb::TopReply& top) {
  std::vector<std::string> shards;
  for (const pb::TopShard& shard : top.shards()) {
    shards.push_back(
        fmt::format(R"({{"id": {}, "leader": {}, "entry_count": {}, "partition_count": {}, {}}})",
                    shard.shard(), FormatCountJson(shard.has_leader(), shard.leader()),
                    FormatCountJson(shard.has_entry_count(), shard.entry_count()),
                    FormatCountJson(shard.has_partition_count(), shard.partition_count()),
                    FormatRatesJson(shard.load())));
  }
  return fmt::format(
      R"({{"directories": [{}], "shards": [{}], "clients": [{}], "partitions": [{}], )"
      R"("credentials": [{}], "hosts": [{}], "partial": {}}})",
      FormatKeysJson(top.directories(), "path"), fmt::join(shards, ", "),
      FormatKeysJson(top.clients(), "client"), FormatPartitionsJson(top),
      FormatKeysJson(top.credentials(), "name"), FormatKeysJson(top.hosts(), "address"),
      top.down_node_count() > 0);
}

Status RunTop(Session& session, const TopArguments& arguments) {
  const bool is_live = !session.json() && isatty(STDOUT_FILENO) != 0;
  const uint64_t sample_count = arguments.sample_count.value_or(is_live ? UINT64_MAX : 1);
  pb::ControlRequest request;
  request.mutable_top();
  for (uint64_t index = 0; index < sample_count; ++index) {
    if (index > 0) std::this_thread::sleep_for(std::chrono::milliseconds(arguments.interval_ms));
    RIDGEWAY_ASSIGN_OR_RETURN(reply, session.SendRequest(request));
    pb::TopReply& top = *reply.mutable_top();
    Truncate(*top.mutable_directories(), arguments.row_count);
    Truncate(*top.mutable_partitions(), arguments.row_count);
    Truncate(*top.mutable_shards(), arguments.row_count);
    Truncate(*top.mutable_credentials(), arguments.row_count);
    Truncate(*top.mutable_hosts(), arguments.row_count);
    Truncate(*top.mutable_clients(), arguments.row_count);
    const std::string_view separator = is_live ? kClearScreen : index > 0 ? "\n" : "";
    RIDGEWAY_RETURN_IF_ERROR(
        session.PrintResult(FormatTopJson(top), std::string(separator) + FormatTopText(top)));
    RIDGEWAY_RETURN_IF_ERROR(FlushOutput());
  }
  return {};
}

}  // namespace

void AddTopCommand(Command& root) {
  const auto arguments = std::make_shared<TopArguments>();
  root.AddCommand(
          "top", "Show the hottest directories, partitions, shards, credentials, hosts and clients",
          arguments, RunTop)
      .AddInteger<uint32_t>("--rows", arguments->row_count, "Rows of each table (default 10)",
                            Presence::kOptional, {1, 1000})
      .AddInteger<uint32_t>("--interval-ms", arguments->interval_ms,
                            "Time between two samples (default 1000)", Presence::kOptional,
                            {100, 3'600'000})
      .AddInteger<uint64_t>("--count", arguments->sample_count,
                            "Samples to print (default: until interrupted on a terminal, else 1)",
                            Presence::kOptional, {.minimum = 1});
}

}  // namespace ridgeway
