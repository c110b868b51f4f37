#include "node/control/event_history.h"

#include "node/dashboard/long_text.h"
#include "node/rpc/controller_call.h"

namespace ridgeway {

void FetchEvents(raft::GroupCaller& caller, const pb::ControllerRequest& request, Duration timeout,
                 absl::AnyInvocable<void(Result<pb::ControllerReply>)> done,
                 pb::EventsReply newer_events) {
  auto on_page = [&caller, next_request = request, timeout, done = std::move(done),
                  newer_events =
                      std::move(newer_events)](Result<pb::ControllerReply> reply) mutable {
    if (!reply.ok()) return done(std::move(reply));
    pb::EventsReply& page = *reply->mutable_control()->mutable_events();
    const bool is_oldest_page = !page.has_older_events() || page.events().empty();
    for (pb::Event& event : *page.mutable_events()) ShortenEvent(event);
    page.mutable_events()->MergeFrom(newer_events.events());
    if (is_oldest_page) return done(std::move(reply));
    next_request.mutable_control()->mutable_events()->set_before_sequence(
        page.events(0).sequence());
    FetchEvents(caller, next_request, timeout, std::move(done), std::move(page));
  };
  CallController(caller, request, timeout, std::move(on_page));
}

}  // namespace ridgeway
