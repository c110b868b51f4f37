#include "namespace/shared_files.h"

#include "base/attribute_block.h"
#include "namespace/operations/write_executor.h"

namespace ridgeway {

void MarkShared(Entry& file) {
  AttributeFields fields = AttributeFields::ParseValid(file.attribute_block);
  fields.flags |= AttributeFields::kShared;
  file.attribute_block = fields.Encode();
}

bool SetsSharedFlag(const Request& request) {
  return request.extensions.Has(kAttributesExtension) &&
         GetRequestedAttributes(request).Has(AttributeFields::kShared);
}

bool OnlySetsSharedFlag(const Request& request) {
  return request.operation == Operation::kUpdate && SetsSharedFlag(request) &&
         GetRequestedAttributes(request).flags == AttributeFields::kShared &&
         !request.extensions.Has(kAttributeRemovalExtension) && !request.size &&
         !request.has_locations && !request.mtime_ns && request.keeps_mtime;
}

bool InheritSharedFlag(const Entry& replaced, Entry& moved) {
  if (!replaced.is_shared() || moved.is_shared() ||
      SubtractLocations(moved.locations, replaced.locations).size() == moved.locations.size()) {
    return false;
  }
  MarkShared(moved);
  ++moved.version;
  return true;
}

void OmitSharedLocations(const EntryStore& store, Entry& removed) {
  if (removed.is_shared() && !store.garbage_queue().is_enabled()) removed.locations.clear();
}

}  // namespace ridgeway
