#pragma once

#include <string_view>

#include "ridgeway/async_client.h"

namespace ridgeway {

// Fails with permission_denied, read_only or quota_exceeded if a grant, a seal or a quota would
// refuse an empty file at `path`, together with its missing parents. Changes nothing. Below
// kWriteCheckFeatureVersion it finds no quota, and no seal above a missing parent.
void CheckWrite(AsyncClient& client, std::string_view path, StatusCallback done);

}  // namespace ridgeway
