#pragma once

#include <deque>

#include "cli/session.h"
#include "cli/transfer/entry_record.h"

namespace ridgeway {

// The locations of the files that a restore creates, at 16 bytes each.
class RestoredLocations {
 public:
  void AddFile(const EntryRecord& record);

  // Call it after the last AddFile, and before the methods below.
  void Sort();

  bool Contains(const Location& location) const;

  // Fails with exists if a file that is live or in the trash has one of the locations, unless the
  // restore gives that location to the same path. Walks a cut of the whole namespace.
  Status CheckNoOtherOwner(Session& session) const;

 private:
  struct Owner {
    uint64_t object = 0;
    uint32_t server = 0;
    uint32_t path_hash = 0;

    auto operator<=>(const Owner&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  static Owner MakeOwner(const Location& location, std::string_view path);

  std::deque<Owner> owners_;  // A vector would need three times the memory while it grows.
};

}  // namespace ridgeway
