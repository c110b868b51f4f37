#include "scan/page_spool.h"

#include <sys/statvfs.h>

#include <cstring>

#include "base/errors.h"

namespace ridgeway {
namespace {

// Precedes the directory and the items of each page.
struct PageHeader {
  uint64_t directory_bytes = 0;
  uint64_t item_bytes = 0;
  HashRange hashes;
  uint64_t is_filtered = 0;
};

Result<std::string> ReadExactly(const TemporaryFile& file, uint64_t& offset, size_t byte_count) {
  RIDGEWAY_ASSIGN_OR_RETURN(bytes, ReadFully(file.descriptor.get(), offset, byte_count, file.path));
  if (bytes.size() < byte_count) return Status(ErrorCode::kIoError, file.path + " is truncated");
  offset += byte_count;
  return std::move(bytes);
}

}  // namespace

bool PageSpool::HasSpace() {
  if (!file_ && !has_failed_) {
    Result<TemporaryFile> file = CreateTemporaryFile("scan");
    has_failed_ = !file.ok();
    if (file.ok()) file_ = *std::move(file);
  }
  struct statvfs file_system {};
  return !has_failed_ && file_ && fstatvfs(file_->descriptor.get(), &file_system) == 0 &&
         file_system.f_bavail * file_system.f_frsize > write_offset_;
}

void PageSpool::PushPage(CutPage page) {
  const PageHeader header{page.directory.size(), page.items.size(), page.hashes, page.is_filtered};
  std::string record(reinterpret_cast<const char*>(&header), sizeof(header));
  record.append(page.directory).append(page.items);
  if (file_ && WriteFully(file_->descriptor.get(), write_offset_, record, file_->path).ok()) {
    write_offset_ += record.size();
    return;
  }
  has_failed_ = true;
  unwritten_page_ = std::move(page);
}

Result<std::optional<CutPage>> PageSpool::PopPage() {
  if (!file_ || read_offset_ == write_offset_) return std::exchange(unwritten_page_, std::nullopt);
  PageHeader header;
  RIDGEWAY_ASSIGN_OR_RETURN(header_bytes, ReadExactly(*file_, read_offset_, sizeof(header)));
  std::memcpy(&header, header_bytes.data(), sizeof(header));
  RIDGEWAY_ASSIGN_OR_RETURN(directory, ReadExactly(*file_, read_offset_, header.directory_bytes));
  RIDGEWAY_ASSIGN_OR_RETURN(items, ReadExactly(*file_, read_offset_, header.item_bytes));
  if (read_offset_ == write_offset_) read_offset_ = write_offset_ = 0;
  return std::optional(
      CutPage{std::move(directory), header.hashes, std::move(items), header.is_filtered != 0});
}

}  // namespace ridgeway
