#include "client/calls/packed_lookups.h"

#include "client/client_core.h"

namespace ridgeway {
namespace {

class PackedLookupRun final : public BatchRun {
 public:
  PackedLookupRun(ClientCore& core, PackedStrings paths, ResultCallback<PackedStrings> done)
      : BatchRun(core, paths.size(), /*is_write=*/false),
        paths_(std::move(paths)),
        entries_(paths_.size()),
        done_(std::move(done)) {}

 private:
  void StartItem(size_t index) override {
    const Result<Call*> call = core().CreateCall(Operation::kLookup, paths_[index]);
    if (!call.ok()) {
      RecordError(index, call.status());
      return core().RunLater([this] { CompleteItem(); });
    }
    (*call)->done = [this, index](const Call& call, const Reply& reply) {
      RecordReply(index, call, reply);
      CompleteItem();
    };
    core().dispatcher().StartCall(**call);
  }

  void RecordReply(size_t index, const Call& call, const Reply& reply) {
    if (reply.error == ErrorCode::kNotFound || reply.error == ErrorCode::kNotDirectory) return;
    if (reply.error != ErrorCode::kOk) return RecordError(index, MakeCallError(call, reply));
    if (reply.entry.empty()) return RecordError(index, MakeMalformedReplyError(call));
    const auto type = ByteReader(reply.entry).ReadFixed<EntryType>();
    if (!call.request.requires_directory || type != EntryType::kFile) {
      entries_.Set(index, reply.entry);
    }
  }

  void RecordError(size_t index, const Status& error) {
    SkipRemainingItems();
    if (index > error_index_) return;
    error_index_ = index;
    error_ = error;
  }

  void DeliverResults() override { error_.ok() ? done_(std::move(entries_)) : done_(error_); }

  const PackedStrings paths_;
  PackedStrings entries_;
  const ResultCallback<PackedStrings> done_;
  size_t error_index_ = SIZE_MAX;
  Status error_;
};

}  // namespace

void StartPackedLookups(ClientCore& core, PackedStrings paths, ResultCallback<PackedStrings> done) {
  BatchRun::Start(std::make_shared<PackedLookupRun>(core, std::move(paths), std::move(done)));
}

}  // namespace ridgeway
