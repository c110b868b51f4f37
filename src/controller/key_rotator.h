#pragma once

#include <string_view>

#include "controller/controller_context.h"
#include "controller/map_editor.h"

namespace ridgeway {

// Replaces the ticket key daily, and the initial key, which is in credentials files, at once. Ages
// are measured on the cluster's wall time, so that they survive leader changes.
class KeyRotator {
 public:
  KeyRotator(const ControllerContext& context, MapEditor& editor);

  // Starts a rotation. If `retire_previous`, the tickets of all other keys become invalid at once.
  // Otherwise does nothing while the newest key is not issuing yet.
  void AddKey(bool retire_previous, std::string_view reason);

  // Fails if one more key would displace another whose tickets are still valid.
  Status CheckKeyLimit() const;

  // Called periodically. Activates, retires or adds a key, if that is due. `committed` are the
  // settings without the editor's pending changes. Unless `has_log_space`, the daily rotation
  // waits, because it would use up the space that is kept for elections.
  void Advance(const pb::ClusterSettings& committed, bool has_log_space);

 private:
  void PutNewKey(pb::ClusterSettings settings, bool retire_previous, std::string_view reason);
  void ReplaceExposedKeys(const pb::ClusterSettings& committed);

  const ControllerContext& context_;
  MapEditor& editor_;
  TimePoint activation_time_;
};

}  // namespace ridgeway
