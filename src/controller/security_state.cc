#include "controller/security_state.h"

#include <algorithm>

namespace ridgeway {

pb::SecurityState GetSecurityState(const pb::ClusterSettings& settings) {
  pb::SecurityState state;
  *state.mutable_revoked_serials() = settings.revoked_serials();
  *state.mutable_revoked_node_serials() = settings.revoked_node_serials();
  state.set_accepts_initial_ticket_key(std::ranges::any_of(
      settings.ticket_keys(), [](const pb::TicketKey& key) { return key.secret().empty(); }));
  return state;
}

}  // namespace ridgeway
