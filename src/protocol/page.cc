#include "protocol/page.h"

#include "protocol/cursor_coding.h"

namespace ridgeway {

void AppendPageEntry(std::string_view name, const Entry& entry, std::string& page,
                     uint64_t version_base, bool includes_attributes) {
  const bool has_block = !entry.attribute_block.empty() && includes_attributes;
  page.push_back(
      static_cast<char>(has_block ? PageItem::Kind::kEntryWithAttributes : PageItem::Kind::kEntry));
  AppendBytes(name, page);
  AppendEntry(entry, page, version_base);
  if (has_block) AppendBytes(entry.attribute_block, page);
}

void AppendPageDirectory(std::string_view relative_path, std::string& page) {
  AppendFixed(PageItem::Kind::kDirectory, page);
  AppendBytes(relative_path, page);
}

void AppendPageContinuation(std::string_view relative_path, const ScanCursor& cursor,
                            std::string& page) {
  AppendFixed(PageItem::Kind::kContinuation, page);
  AppendBytes(relative_path, page);
  AppendCursor(cursor, page);
}

void AppendPageTotals(const WalkTotals& totals, std::string& page) {
  AppendFixed(PageItem::Kind::kTotals, page);
  AppendVarint(totals.file_count, page);
  AppendVarint(totals.directory_count, page);
  AppendVarint(static_cast<uint64_t>(totals.size_bytes), page);
  AppendVarint(static_cast<uint64_t>(totals.size_bytes >> 64), page);
}

void AppendPageWalkRoot(EntryId directory_id, std::string& page) {
  AppendFixed(PageItem::Kind::kWalkRoot, page);
  AppendVarint(directory_id, page);
}

bool DecodePageItem(ByteReader& reader, PageItem& item) {
  item.kind = reader.ReadFixed<PageItem::Kind>();
  switch (item.kind) {
    case PageItem::Kind::kEntry:
      item.text = reader.ReadBytes();
      return DecodeEntry(reader, item.entry);
    case PageItem::Kind::kEntryWithAttributes:
      item.kind = PageItem::Kind::kEntry;
      item.text = reader.ReadBytes();
      if (!DecodeEntry(reader, item.entry)) return false;
      item.entry.attribute_block = reader.ReadBytes();
      return reader.ok();
    case PageItem::Kind::kDirectory:
      item.text = reader.ReadBytes();
      return reader.ok();
    case PageItem::Kind::kContinuation:
      item.text = reader.ReadBytes();
      item.cursor = DecodeCursor(reader);
      return reader.ok();
    case PageItem::Kind::kTotals:
      item.totals = {reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()};
      item.totals.size_bytes |= ByteTotal{reader.ReadVarint()} << 64;
      return reader.ok();
    case PageItem::Kind::kWalkRoot:
      item.cursor = {.directory_id = reader.ReadVarint()};
      return reader.ok();
  }
  return false;
}

}  // namespace ridgeway
