#include <nlohmann/json.hpp>

#include "core/error.hpp"
#include "lab/link.hpp"
#include "lab/network_namespace.hpp"
#include "lab/process.hpp"

namespace farsolve::lab {
namespace {

class NetemLink : public Link {
 public:
  explicit NetemLink(LinkEnd source) : source_(std::move(source)) {}

  void reshape(const LinkShape& shape) override {
    // netem's limit counts packets, those being delayed too. Leave room for many small ones.
    const double full_packets = (shape.delay + shape.queue).count() * shape.bytes_per_s / kMtu;
    const Visit site(source_.network_namespace);
    run({"tc", "qdisc", "replace", "dev", source_.device, "root", "netem",  //
         "limit", fmt::format("{:.0f}", 10000 + full_packets),              //
         "delay", fmt::format("{:.0f}us", shape.delay.count() * 1e6),       //
         "rate", fmt::format("{:.0f}bit", shape.bytes_per_s * 8),           //
         "loss", fmt::format("{:f}%", shape.cut ? 100 : 100 * shape.loss)});
  }

  Bytes carried() const override {
    const Visit site(source_.network_namespace);
    const auto devices =
        nlohmann::json::parse(run({"ip", "-json", "-stats", "link", "show", source_.device}));
    return devices.at(0).at("stats64").at("tx").at("bytes");
  }

 private:
  LinkEnd source_;
};

}  // namespace

LinkPair join_by_netem(const LinkEnd& near, const LinkEnd& far) {
  const Visit site(near.network_namespace);
  ip(fmt::format("link add name {} type veth peer name {} netns {}", near.device, far.device,
                 far.network_namespace.path().string()));
  return {std::make_unique<NetemLink>(near), std::make_unique<NetemLink>(far)};
}

bool kernel_has_netem() {
  const Descriptor trial = new_network_namespace();
  return capture([&] {
           NetemLink({trial, "lo"}).reshape({.delay = Seconds(0.01), .bytes_per_s = 1e6});
         })
      .ok();
}

}  // namespace farsolve::lab
