#include <gtest/gtest.h>

#include "base/attribute_block.h"
#include "shard/serving/request_check.h"

// Apply trusts the extensions of a logged request, so the leader must refuse each invalid one.
namespace ridgeway {
namespace {

std::string EncodeField(std::string_view field) {
  std::string fields;
  AppendBytes(field, fields);
  return fields;
}

ErrorCode CheckExtensions(Operation operation, uint32_t flags, std::string_view fields,
                          Role role = Role::kAdmin) {
  const Principal principal{.role = role, .grants = {{"/", Access::kWrite}}};
  return CheckRequest(principal, {.operation = operation,
                                  .path = "/a",
                                  .if_version = 1,
                                  .keeps_mtime = true,
                                  .has_locations = true,
                                  .locations = {{1, 2}},
                                  .extensions = {flags, fields}})
      .code();
}

TEST(RequestExtensionsTest, RefusesEveryTruncationOfTheFields) {
  const std::string block = *EncodeAttributes({.mode = 0644,
                                               .uid = 1000,
                                               .layout = {{LayoutKind::kStripes, 4096}},
                                               .user_attributes = {{{"a", "1"}, {"b", ""}}}});
  const std::string fields = EncodeField(block) + EncodeField(EncodeLocationList({{1, 2}}));
  const uint32_t flags = kAttributesExtension | kKeptLocationsExtension;
  EXPECT_EQ(CheckExtensions(Operation::kUpdate, flags, fields), ErrorCode::kOk);
  for (size_t size = 0; size < fields.size(); ++size) {
    EXPECT_EQ(CheckExtensions(Operation::kUpdate, flags, fields.substr(0, size)),
              ErrorCode::kInvalidArgument);
  }
  for (size_t size = 1; size < block.size(); ++size) {
    EXPECT_EQ(CheckExtensions(Operation::kCreate, kAttributesExtension,
                              EncodeField(block.substr(0, size))),
              ErrorCode::kInvalidArgument);
  }
}

TEST(RequestExtensionsTest, RefusesWhatOnlyAShardMaySet) {
  const std::string shared = AttributeFields{.flags = AttributeFields::kShared}.Encode();
  for (const Operation operation : {Operation::kCreate, Operation::kMkdir, Operation::kUpdate}) {
    EXPECT_EQ(CheckExtensions(operation, kAttributesExtension, EncodeField(ReplaceSealId("", 7))),
              ErrorCode::kInvalidArgument);
    EXPECT_EQ(CheckExtensions(operation, kAttributesExtension, EncodeField(shared)),
              operation == Operation::kMkdir ? ErrorCode::kInvalidArgument : ErrorCode::kOk);
  }
}

TEST(RequestExtensionsTest, OnlyAnAdministratorsUpdatePassesASeal) {
  EXPECT_EQ(CheckExtensions(Operation::kUpdate, kRelocationExtension, ""), ErrorCode::kOk);
  EXPECT_EQ(CheckExtensions(Operation::kUpdate, kRelocationExtension, "", Role::kClient),
            ErrorCode::kReadOnly);
  EXPECT_EQ(CheckExtensions(Operation::kUpdate, kRelocationExtension | kAttributesExtension,
                            EncodeField("")),
            ErrorCode::kReadOnly);
  for (const Operation operation :
       {Operation::kCreate, Operation::kDelete, Operation::kRemoveTree}) {
    EXPECT_EQ(CheckExtensions(operation, kRelocationExtension, ""), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace ridgeway
