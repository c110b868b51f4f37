#pragma once

#include <deque>
#include <map>

#include "controller/controller_context.h"
#include "controller/map_editor.h"
#include "controller/report_table.h"

namespace ridgeway {

// Only its own shard withdraws a route. If that shard fails just after the directory was renamed or
// removed, the route hides a path that another shard owns. So each route of a shard without a
// leader is checked once against the directory's entry.
class StaleRouteRemover {
 public:
  StaleRouteRemover(const ControllerContext& context, MapEditor& editor, const ReportTable& reports)
      : context_(context), editor_(editor), reports_(reports), timer_(context.loop) {
    CheckRoutes();
  }

 private:
  struct Outage {
    TimePoint start_time;
    uint64_t route_version = 0;  // Of the shard, when `unchecked_keys` was filled.
    std::deque<std::pair<EntryId, NameHash>> unchecked_keys;
  };

  void CheckRoutes();
  void CheckShard(ShardId shard, Outage& outage);
  void CheckRoute(const pb::Route& route, uint64_t route_version);
  void OnRouteChecked(const pb::Route& route, uint64_t route_version, ErrorCode result);

  const ControllerContext& context_;
  MapEditor& editor_;
  const ReportTable& reports_;
  std::map<ShardId, Outage> outages_;
  Timer timer_;
  CallbackGuard guard_;
};

}  // namespace ridgeway
