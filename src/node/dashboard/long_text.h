#pragma once

#include <string>
#include <string_view>

#include "protocol/control.pb.h"

// The dashboard holds thousands of events and routes several times, so it shortens long paths.
namespace ridgeway {

// Replaces the middle of a long description or reason with "...".
void ShortenEvent(pb::Event& event);

// Replaces the middle components of a long path with one, which is equal for siblings.
std::string ShortenPath(std::string_view path);

}  // namespace ridgeway
