#include "protocol/unknown_fields.h"

#include <fmt/format.h>
#include <google/protobuf/descriptor.h>
#include <google/protobuf/unknown_field_set.h>

#include "base/check.h"

namespace ridgeway {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;

Status CheckEnumValue(const FieldDescriptor& field, int value) {
  if (field.enum_type()->FindValueByNumber(value) != nullptr) return {};
  return Status(ErrorCode::kVersionMismatch,
                fmt::format("{} has the unknown value {}", field.full_name(), value));
}

Status CheckField(const Reflection& reflection, const Message& message,
                  const FieldDescriptor& field) {
  const bool is_enum = field.cpp_type() == FieldDescriptor::CPPTYPE_ENUM;
  if (!is_enum && field.cpp_type() != FieldDescriptor::CPPTYPE_MESSAGE) return {};
  if (!field.is_repeated()) {
    if (!reflection.HasField(message, &field)) return {};
    return is_enum ? CheckEnumValue(field, reflection.GetEnumValue(message, &field))
                   : CheckFieldsAreKnown(reflection.GetMessage(message, &field));
  }
  const int element_count = reflection.FieldSize(message, &field);
  for (int index = 0; index < element_count; ++index) {
    RIDGEWAY_RETURN_IF_ERROR(
        is_enum ? CheckEnumValue(field, reflection.GetRepeatedEnumValue(message, &field, index))
                : CheckFieldsAreKnown(reflection.GetRepeatedMessage(message, &field, index)));
  }
  return {};
}

}  // namespace

Status CheckFieldsAreKnown(const Message& message) {
  const Reflection& reflection = *message.GetReflection();
  const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
  const google::protobuf::UnknownFieldSet& unknown_fields = reflection.GetUnknownFields(message);
  for (int index = 0; index < unknown_fields.field_count(); ++index) {
    const int number = unknown_fields.field(index).number();
    if (descriptor.IsReservedNumber(number)) continue;
    return Status(ErrorCode::kVersionMismatch,
                  fmt::format("{} has the unknown field {}", descriptor.full_name(), number));
  }
  for (int index = 0; index < descriptor.field_count(); ++index) {
    RIDGEWAY_RETURN_IF_ERROR(CheckField(reflection, message, *descriptor.field(index)));
  }
  return {};
}

}  // namespace ridgeway
