#pragma once

#include <vector>

#include "control/etcd/etcd_transport.hpp"
#include "control/etcd/key_value.hpp"

namespace farsolve::control {

// etcd has no checksums on its database, and a voter answers from its own alone. A checksum of ours would not
// show a key that is missing, or a wrong revision. So other voters are asked what they hold at the revision
// of an answer, until more than a minority have said the same: one of those is sound, however alike the
// damage.
class CrossCheck {
 public:
  enum class Verdict {
    confirmed,
    contradicted,  // by as many as would have confirmed it
    unconfirmed,
  };

  // `order` lists the voters by their indices, those to be asked first in front.
  CrossCheck(EtcdTransport& transport, std::vector<VoterConfig> voters, std::vector<std::size_t> order)
      : transport_(transport),
        voters_(std::move(voters)),
        order_(std::move(order)),
        records_(voters_.size()) {}

  // How many voters must agree, with the one that answered.
  Index needed() const { return (std::ssize(voters_) - 1) / 2 + 1; }

  // Whether it asks the nearest voters first. In a crowd, that would give one site's all the questions.
  void prefer_near(bool prefers) { prefers_near_ = prefers; }

  // Waits in a fiber. After `patience`, it asks all the voters.
  Verdict judge(std::size_t source, const std::vector<Read>& reads, const Outcome& answer, Seconds patience,
                Instant deadline);

 private:
  class Poll;
  struct Record {
    Index answers = 0;
    Seconds quickest = Seconds::max();
    Instant passed_over_until = {};  // since it was asked and did not agree in time
  };

  void reorder(const Poll& poll);

  EtcdTransport& transport_;
  const std::vector<VoterConfig> voters_;
  std::vector<std::size_t> order_;  // those that last confirmed something come first
  std::vector<Record> records_;     // by voter
  bool prefers_near_ = false;
};

}  // namespace farsolve::control
