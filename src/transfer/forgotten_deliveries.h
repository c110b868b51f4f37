#pragma once

#include <cstdint>
#include <optional>

#include "admin/session.h"
#include "transfer/import_source.h"
#include "transfer/importer.h"

// A shard remembers only its latest deliveries, so the guard of an import cannot recognize a
// location that was freed before them. An input or a file that was written after the release of all
// those locations has none of them. A pipe or a recent file counts as a current listing, except for
// the lines of an export, which may be an outdated one of this cluster. Any other line must not
// give a file a location.
namespace ridgeway {

// Returns a time before which all forgotten locations were released, unless
// there is none or `source` was written later, which for an export only IsExportMtime shows. Call
// it after the check of the remembered ones. For `is_restricted`, see pb::GarbageRequest.
Result<std::optional<int64_t>> FindForgottenReleaseTimeNs(Session& session,
                                                          const ImportSource& source,
                                                          bool has_export_lines,
                                                          bool is_restricted);

bool MayHaveForgottenLocation(const EntryRecord& record, const ImportOptions& options);

Status MakeForgottenLocationError(const EntryRecord& record, const ImportOptions& options);

}  // namespace ridgeway
