#pragma once

#include <string>

#include "protocol/frame.h"
#include "runtime/principal.h"
#include "shard/shard_context.h"

// What a shard does with the clients' requests that concern the trash, outside the log.
namespace ridgeway {

// Checks a request whose paths are canonical, and of which one is in the trash. A tree there can be
// read, updated, renamed out of it as a whole, or removed permanently.
Status CheckTrashRequest(const Principal& principal, const Request& request);

// Checks the pb::TrashRecord of a request with `moves_to_trash`.
Status CheckTrashRecord(const Principal& principal, const Request& request);

// Returns the encoding of such a request for the log, with the leader's times and the credential.
std::string EncodeTrashRemoval(const ShardContext& context, const Principal& principal,
                               Request request);

// Returns true if `request` removes, purges, restores, seals or unseals a tree.
inline bool HasTreeEvent(const Request& request) {
  return request.operation == Operation::kRemoveTree || ChangesSeal(request.operation) ||
         (request.operation == Operation::kRename && IsTrashPath(request.path));
}

// Records the event of such a request, after it has succeeded.
void RecordTreeEvent(const ShardContext& context, const Principal& principal,
                     std::string_view encoded_request);

// The event of a purge, without a credential or a reason.
pb::Event MakePurgeEvent(std::string_view trash_path);

}  // namespace ridgeway
