// Every request, reply and one-way message between workers, with its payload, as far as its handler goes.
#include "tests/fuzz/support/story.hpp"
#include "tests/fuzz/support/tamper.hpp"

namespace farsolve::fuzz {
namespace {

// See Envelope in core/runtime/rpc.cpp.
constexpr std::size_t kSubject = 1, kCall = 9, kBody = 17;
constexpr char kRequest = 2, kReply = 3;

class Wiretap {
 public:
  explicit Wiretap(Trigger& trigger) : trigger_(trigger) {}

  bool operator()(const Address&, const Address&, Packet& packet) {
    const std::string kind = kind_of(packet.header);
    if (Choices* choices = trigger_.sees(kind))
      packet.header =
          packet.header.substr(0, kBody) + tampered_message(packet.header.substr(kBody), *choices);
    if (Choices* choices = packet.payload.empty() ? nullptr : trigger_.sees(kind + " payload")) {
      const std::string old(packet.payload.view());
      packet.payload = Buffer::copy_of(choices->below(4) == 3 ? tampered_message(old, *choices)
                                                              : tampered_bytes(old, *choices));
    }
    return true;
  }

 private:
  // A reply does not say what it is, so it goes by its request's type.
  std::string kind_of(const std::string& header) {
    const std::string call = header.substr(kCall, kBody - kCall);
    if ((header[0] & 15) == kRequest) requests_[call] = header.substr(kSubject, kCall - kSubject);
    return header[0] == kReply ? kReply + requests_[call] : header.substr(0, kCall);
  }

  Trigger& trigger_;
  std::map<std::string, std::string> requests_;
};

}  // namespace

void try_input(std::string_view input) {
  meddle_in_a_story(input, [](node::Cluster& cluster, Trigger& trigger) {
    cluster.world.links().set_filter(Wiretap(trigger));
  });
}

}  // namespace farsolve::fuzz
