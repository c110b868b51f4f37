#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "shard/coordination/status_resolver.h"
#include "shard/serving/responder.h"

namespace ridgeway {

// Reads that met the intent of another shard's transaction.
//
// The reply is computed first, from the state before the transaction. It is sent only if the
// coordinator afterwards reports the transaction as pending, which proves that the reply was right
// when it was computed. Otherwise the read runs again once the intent is resolved.
//
// A read that waits for long also gets a notice, which is not final. Its client would otherwise
// take the silence for congestion, and hold back its other reads of this shard.
class InDoubtReads {
 public:
  // Serves an encoded request whose read confirmation is complete.
  using RetryCallback =
      absl::AnyInvocable<void(const ClientOrigin&, std::string_view request, TimePoint arrival)>;

  struct Read {
    ClientOrigin origin;
    TimePoint arrival;
    TimePoint deadline;
    std::string request;
    std::string reply;
    std::vector<uint64_t> intent_ids;
  };

  InDoubtReads(const ShardContext& context, StatusResolver& resolver, Responder& responder,
               RetryCallback retry);

  // Returns the hash at which a page of the scan `request` ends at the latest: before the first
  // child after the cursor's hash that is in doubt. A page then waits for at most one child. With
  // all of them it would wait for ever in a directory that keeps receiving renames.
  NameHash FindLastPageHash(const Request& request) const;

  // Returns the sorted hashes of the children at or below which an intent is in doubt, if `request`
  // is a walk. Its page must not enter them: the other methods see only the intents of children.
  std::vector<NameHash> FindDeferredHashes(const Request& request) const;

  // Returns the intents that could change the answer to `request`. `page_hashes` selects the
  // children that the answer covers, if it is a page.
  std::vector<uint64_t> FindIntents(const Request& request, bool is_owned,
                                    std::optional<HashRange> page_hashes) const;

  void Add(Read read);

  // Retries each read of which an intent is gone.
  void OnIntentsResolved();

 private:
  struct WaitingRead {
    Read read;
    size_t unconfirmed_count = 0;
    TimePoint notice_time;
  };
  using ReadMap = std::map<uint64_t, WaitingRead>;

  // The hash is that of the child of `request.path` that is locked, if any.
  using IntentVisitor = absl::FunctionRef<void(const pb::Intent&, std::optional<NameHash>)>;

  void VisitIntents(const Request& request, IntentVisitor visitor) const;
  void SendNotice(const Read& read);
  void NotifyLateReads();
  void OnPending(uint64_t read_id);
  Read RemoveRead(ReadMap::iterator iterator);

  const ShardContext& context_;
  StatusResolver& resolver_;
  Responder& responder_;
  RetryCallback retry_;
  ReadMap reads_;
  size_t total_bytes_ = 0;
  uint64_t last_read_id_ = 0;
  uint64_t last_notified_id_ = 0;
  Timer notice_timer_{context_.loop};
};

}  // namespace ridgeway
