#include "controller/events.h"

#include <gtest/gtest.h>

#include "protocol/controller.pb.h"

namespace ridgeway {
namespace {

TEST(EventsTest, CommandWithAnUnescapedPathCanBeParsed) {
  pb::ControllerCommand command;
  pb::Event& event = *command.add_events();
  event.set_description("/\xff");
  event.set_reason("/\xc3");
  EXPECT_TRUE(pb::ControllerCommand().ParseFromString(command.SerializeAsString()));
}

TEST(EventsTest, OnlyInvalidTextIsEscaped) {
  pb::Event event;
  event.set_description("/\xff");
  event.set_reason("\"/é\" is hot");
  EscapeInvalidText(event);
  EXPECT_EQ(event.description(), R"("/\xff")");
  EXPECT_EQ(event.reason(), "\"/é\" is hot");
}

}  // namespace
}  // namespace ridgeway
