#include "base/check.h"
#include "fuzz/targets.h"
#include "protocol/frame.h"
#include "protocol/page.h"

namespace ridgeway::fuzz {
namespace {

void AppendPageItem(const PageItem& item, std::string& page) {
  switch (item.kind) {
    case PageItem::Kind::kEntry:
    case PageItem::Kind::kEntryWithAttributes:
      return AppendPageEntry(item.text, item.entry, page);
    case PageItem::Kind::kDirectory:
      return AppendPageDirectory(item.text, page);
    case PageItem::Kind::kContinuation:
      return AppendPageContinuation(item.text, item.cursor, page);
    case PageItem::Kind::kTotals:
      return AppendPageTotals(item.totals, page);
    case PageItem::Kind::kWalkRoot:
      return AppendPageWalkRoot(item.cursor.directory_id, page);
  }
}

void AppendCurrentReply(const Reply& reply, std::string& frame) { AppendReply(reply, frame); }

template <typename Item, auto kDecode, auto kAppend>
bool Reencode(std::string_view input, std::string& output) {
  Item item;
  for (ByteReader reader(input); !reader.empty();) {
    if (!kDecode(reader, item)) return false;
    kAppend(item, output);
  }
  return true;
}

// Whatever decodes must encode to bytes that decode to the same items.
template <typename Item, auto kDecode, auto kAppend>
bool RunCodec(std::string_view input) {
  constexpr auto kReencode = Reencode<Item, kDecode, kAppend>;
  std::string first;
  std::string second;
  if (!kReencode(input, first)) return false;
  RIDGEWAY_CHECK(kReencode(first, second) && first == second);
  return true;
}

std::string MakeRequestFrame() {
  std::string frame;
  for (const Operation operation : {Operation::kLookup, Operation::kWalk, Operation::kCreate,
                                    Operation::kRename, Operation::kControl}) {
    AppendRequest({.operation = operation,
                   .path = "/a/b",
                   .size = 1,
                   .has_locations = true,
                   .locations = {{1, 2}},
                   .destination = "/c",
                   .payload = "payload"},
                  frame);
  }
  return frame;
}

std::string MakeReplyFrame() {
  std::string frame;
  AppendReply({.request_id = 1, .entry = "entry", .routes = "routes", .payload = "page"}, frame);
  AppendReply({.disposition = Disposition::kOverloaded, .retry_after_us = 1000}, frame);
  return frame;
}

std::string MakePage() {
  std::string page;
  AppendPageDirectory("a/b", page);
  AppendPageEntry("name", {.id = 7, .locations = {{1, 2}, {3, 4}}}, page);
  AppendPageContinuation("a", {7, 8, "name"}, page);
  AppendPageTotals({1, 2, 3}, page);
  return page;
}

}  // namespace

const Target kRequestTarget{"Request", MakeRequestFrame,
                            RunCodec<Request, DecodeRequest, AppendRequest>};
const Target kReplyTarget{"Reply", MakeReplyFrame,
                          RunCodec<Reply, DecodeReply, AppendCurrentReply>};
const Target kPageTarget{"Page", MakePage, RunCodec<PageItem, DecodePageItem, AppendPageItem>};

}  // namespace ridgeway::fuzz
