#include <gtest/gtest.h>

#include "runtime/linux/client/reassembler.h"
#include "runtime/security/access_control.h"
#include "runtime/security/identity.h"

namespace ridgeway {
namespace {

TEST(AeadTest, BothLibrariesProduceTheSameBytes) {
  const SecretKey key = GenerateTicketKey();
  const Nonce nonce = NonceSequence(NonceSequence::Direction::kRequest).GenerateNonce();
  for (const size_t size : {0, 1, 100, 1364}) {
    const std::string plaintext(size, 'p');
    std::string sealed(size + kTagBytes, '\0');
    std::string portable = sealed;
    SealMessage(key, nonce, "header", plaintext, sealed.data());
    SealMessage(key, nonce, "header", plaintext, portable.data(), AeadLibrary::kOpenSsl);
    EXPECT_EQ(sealed, portable);
    std::string opened(size, '\0');
    EXPECT_TRUE(OpenMessage(key, nonce, "header", sealed, opened.data(), AeadLibrary::kOpenSsl));
    EXPECT_EQ(opened, plaintext);
    EXPECT_FALSE(OpenMessage(key, nonce, "other", sealed, opened.data(), AeadLibrary::kOpenSsl));
  }
}

// Each library has separate code for many lengths of the last blocks.
TEST(AeadTest, PreferredLibraryMatchesOpenSslAtEveryLength) {
  const Nonce nonce = NonceSequence(NonceSequence::Direction::kRequest).GenerateNonce();
  std::string bytes(kMaxDatagramBytes, '\0');
  FillRandom(bytes.data(), bytes.size());
  for (size_t size = 0; size <= bytes.size(); ++size) {
    const SecretKey key = GenerateTicketKey();
    const auto plaintext = size == 0 ? std::string_view() : std::string_view(bytes).substr(0, size);
    const auto header =
        size % 81 == 1 ? std::string_view() : std::string_view(bytes).substr(0, size % 81);
    std::string sealed(size + kTagBytes, '\0');
    std::string expected = sealed;
    SealMessage(key, nonce, header, plaintext, sealed.data());
    SealMessage(key, nonce, header, plaintext, expected.data(), AeadLibrary::kOpenSsl);
    ASSERT_EQ(sealed, expected) << size;
    std::string opened(size + 1, '!');
    if (GetPreferredAeadLibrary() == AeadLibrary::kIpsecMb) {
      ASSERT_TRUE(OpenMessage(key, nonce, header, sealed, opened.data(), AeadLibrary::kSodium));
      opened.assign(size + 1, '!');
    }
    ASSERT_TRUE(OpenMessage(key, nonce, header, sealed, opened.data())) << size;
    ASSERT_EQ(opened, std::string(plaintext) + '!');
    sealed[size * 7 % sealed.size()] ^= 1;
    ASSERT_FALSE(OpenMessage(key, nonce, header, sealed, opened.data())) << size;
  }
}

TEST(AeadTest, NoncesDifferBetweenDrawsSequencesAndDirections) {
  NonceSequence replies(NonceSequence::Direction::kReply);
  const Nonce first = replies.GenerateNonce();
  EXPECT_NE(first, replies.GenerateNonce());
  EXPECT_NE(first, NonceSequence(NonceSequence::Direction::kReply).GenerateNonce());
  EXPECT_NE(first[0] & 1, NonceSequence(NonceSequence::Direction::kRequest).GenerateNonce()[0] & 1);
}

TEST(AccessControlTest, TicketAdmitsOnlyTheIdentityThatItWasIssuedFor) {
  const TicketKey key = GenerateTicketKey();
  Identity identity{.principal = {.name = "reader"}, .serial = 1, .expires_at_s = 100};
  AccessControl issuer(key);
  const Ticket ticket = issuer.IssueTicket(issuer.AddCredential(identity), 0, 8h).ticket;
  EXPECT_EQ(ticket.session.expires_at_s, 100U);
  AccessControl other_node(key);
  EXPECT_NE(other_node.AddPresentedCredential(ticket, EncodeIdentity(identity)), nullptr);
  identity.principal.role = Role::kAdmin;
  EXPECT_EQ(other_node.AddPresentedCredential(ticket, EncodeIdentity(identity)), nullptr);
}

TEST(AccessControlTest, EvictsOnlyCredentialsThatNoOriginHas) {
  AccessControl node(GenerateTicketKey(), /*max_cache_bytes=*/10'000);
  ClientOrigin origin;
  std::vector<IssuedTicket> tickets;
  for (SerialNumber serial = 0; serial < 1000; ++serial) {
    const AccessControl::KnownCredential& credential = node.AddCredential({.serial = serial});
    if (serial == 0) credential.AttachTo(origin);
    tickets.push_back(node.IssueTicket(credential, 0, 8h));
  }
  const auto find_credential = [&](const IssuedTicket& issued) {
    SessionKeyDeriver deriver;
    deriver.SetKeys(node.ShareTicketKeys());
    EXPECT_EQ(deriver.DeriveSessionKey(issued.ticket), issued.session_key);
    return node.FindCredential(issued.ticket.credential_id);
  };
  EXPECT_GT(std::ranges::count(tickets, nullptr, find_credential), 950);
  node.SetRevokedSerials({0, 1});
  ASSERT_NE(find_credential(tickets[0]), nullptr);
  EXPECT_TRUE(find_credential(tickets[0])->is_revoked);
  EXPECT_EQ(find_credential(tickets[1]), nullptr);
  EXPECT_TRUE(node.AddCredential({.serial = 1}).is_revoked);
}

TEST(ReassemblerTest, JoinsReorderedFragmentsAndEvictsTheOldestReply) {
  Reassembler assembler;
  const std::string full(kFragmentBytes, 'a');
  const auto add_fragment = [&](uint32_t reply_id, uint8_t index, std::string_view payload) {
    return assembler.AddFragment(
        {}, {.fragment_index = index, .fragment_count = 2, .reply_id = reply_id}, payload);
  };
  for (uint32_t reply_id = 0; reply_id < 100; ++reply_id) {
    EXPECT_EQ(add_fragment(reply_id, 1, "end"), std::nullopt);
  }
  EXPECT_EQ(add_fragment(99, 1, "duplicate"), std::nullopt);
  EXPECT_EQ(add_fragment(99, 0, "too short"), std::nullopt);
  EXPECT_EQ(add_fragment(99, 2, full), std::nullopt);
  EXPECT_EQ(add_fragment(99, 0, full), full + "end");
  EXPECT_EQ(add_fragment(0, 0, full), std::nullopt);
}

TEST(ReassemblerTest, DoesNotJoinTwoRepliesWithTheSameId) {
  Reassembler assembler;
  const std::string full(kFragmentBytes, 'a');
  NonceSequence earlier_process(NonceSequence::Direction::kReply);
  NonceSequence process(NonceSequence::Direction::kReply);
  const auto add_fragment = [&](NonceSequence& nonces, uint8_t index, std::string_view payload) {
    return assembler.AddFragment(
        {}, {.fragment_index = index, .fragment_count = 2, .nonce = nonces.GenerateNonce()},
        payload);
  };
  EXPECT_EQ(add_fragment(earlier_process, 1, "before a restart"), std::nullopt);
  EXPECT_EQ(add_fragment(process, 1, "before the id wrapped"), std::nullopt);
  for (int count = 0; count < 100; ++count) process.GenerateNonce();
  EXPECT_EQ(add_fragment(process, 0, full), std::nullopt);
  EXPECT_EQ(add_fragment(process, 1, "end"), full + "end");
}

}  // namespace
}  // namespace ridgeway
