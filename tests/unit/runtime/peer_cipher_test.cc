#include "runtime/security/peer_cipher.h"

#include <gtest/gtest.h>

namespace ridgeway {
namespace {

class PeerCipherTest : public testing::Test {
 protected:
  std::string Seal(std::string_view payload) {
    PayloadBuffer buffer;
    return std::string(sender.Seal(PeerDatagramType::kMessage, payload, buffer.data()));
  }

  static std::optional<std::string> Open(PeerCipher& cipher, std::string_view datagram) {
    PayloadBuffer buffer;
    const auto header = ParseHeader<PeerHeader>(datagram);
    if (!header) return std::nullopt;
    return std::optional<std::string>(cipher.Open(*header, datagram, buffer));
  }

  PeerCipher sender{SecretKey{1}, SecretKey{2}};
  PeerCipher receiver{SecretKey{2}, SecretKey{1}};
};

TEST_F(PeerCipherTest, ReorderedDatagramsAreAcceptedOnce) {
  const std::string first = Seal("first");
  const std::string second = Seal("second");
  EXPECT_EQ(ParseHeader<PeerHeader>(first)->session_id, receiver.GetReceiveId());
  EXPECT_EQ(Open(receiver, second), "second");
  EXPECT_EQ(Open(receiver, first), "first");
  EXPECT_EQ(Open(receiver, second), std::nullopt);
  for (size_t count = 0; count < 2 * PeerCipher::kReplayWindowSize; ++count) {
    EXPECT_EQ(Open(receiver, first), std::nullopt);
    EXPECT_EQ(Open(receiver, Seal("later")), "later");
  }
}

TEST_F(PeerCipherTest, DamagedDatagramIsRejectedAndDoesNotMoveTheWindow) {
  const std::string datagram = Seal("payload");
  for (size_t index = 0; index < datagram.size(); ++index) {
    std::string damaged = datagram;
    damaged[index] ^= 0x40;
    EXPECT_EQ(Open(receiver, damaged), std::nullopt) << index;
  }
  EXPECT_EQ(Open(receiver, datagram), "payload");
}

TEST_F(PeerCipherTest, DatagramOfAnotherDirectionOrConnectionIsRejected) {
  PeerCipher other_receiver(SecretKey{4}, SecretKey{3});
  EXPECT_EQ(Open(sender, Seal("payload")), std::nullopt);
  EXPECT_EQ(Open(other_receiver, Seal("payload")), std::nullopt);
}

}  // namespace
}  // namespace ridgeway
