#include "node/api/line_board.hpp"

#include <arpa/inet.h>

#include <algorithm>

#include "core/digest.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kRemembered{6}, kTimeout{3};
// Any more uploads are not listed, so nobody gives way to them.
constexpr Index kMostOfUser = 32, kMostOfNetwork = 128, kMostNetworks = 1024;

}  // namespace

std::string network_of(const std::string& address) {
  in6_addr six{};
  if (inet_pton(AF_INET6, address.substr(0, address.find('%')).c_str(), &six) != 1)
    return address.substr(0, address.rfind('.'));
  const unsigned char* const bytes = six.s6_addr;
  if (IN6_IS_ADDR_V4MAPPED(&six)) return fmt::format("{}.{}.{}", bytes[12], bytes[13], bytes[14]);
  return to_hex({reinterpret_cast<const char*>(bytes), 8});
}

LineBoard::LineBoard(Runtime& runtime, Rpc& rpc, const Directory& directory)
    : runtime_(runtime), rpc_(rpc), directory_(directory) {
  service_ = rpc.serve<pb::PostLineReport, pb::OtherLineReports>(
      [this](const auto& post, Buffer) { return With{take(post)}; });
}

Result<pb::OtherLineReports> LineBoard::post(const std::string& address, const std::string& user,
                                             const pb::LineReport& report) {
  pb::PostLineReport post;
  post.set_network(network_of(address));
  post.set_user(user);
  *post.mutable_report() = report;
  // The others see only this, so they cannot post in its name.
  post.mutable_report()->set_sender(to_hex(sha256(user + "/" + report.sender()).substr(0, 8)));

  std::vector<Member> workers = directory_.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  if (workers.empty()) return take(post);
  const Member keeper =
      std::ranges::min(workers, {}, [seed = checksum(post.network())](const Member& worker) {
        return checksum(worker.name, seed) * 0x9e3779b97f4a7c15;
      });
  const auto reply = rpc_.call<pb::OtherLineReports>(keeper.address, post, kTimeout);
  if (!reply) return Error{Code::unavailable, reply.error().message};
  return reply->message;
}

pb::OtherLineReports LineBoard::take(const pb::PostLineReport& post) {
  const Instant now = runtime_.now();
  for (auto& [network, board] : boards_)
    std::erase_if(board, [&](const auto& entry) { return now - entry.second.heard_at > kRemembered; });
  std::erase_if(boards_, [](const auto& board) { return board.second.empty(); });
  if (std::ssize(boards_) >= kMostNetworks && !boards_.contains(post.network())) return {};

  auto& board = boards_[post.network()];
  board.erase(post.report().sender());
  pb::OtherLineReports others;
  Index of_user = 0;
  for (const auto& [sender, entry] : board) {
    pb::LineReport& other = *others.add_reports() = entry.report;
    other.set_silent_s(Seconds(now - entry.heard_at).count());
    of_user += entry.user == post.user();
  }
  if (of_user < kMostOfUser && std::ssize(board) < kMostOfNetwork)
    board[post.report().sender()] = {post.user(), post.report(), now};
  return others;
}

}  // namespace farsolve::node
